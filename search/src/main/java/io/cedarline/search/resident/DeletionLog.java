package io.cedarline.search.resident;

import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one segment in the order in which readers showed them deleted, so that a result
 * for an earlier reader can be corrected. It takes at most four bits a document. Thread-safe; its
 * monitor guards the state.
 */
public final class DeletionLog {
  /** The log restarts once it holds more than one in this many documents. */
  private static final int MIN_SEGMENT_TO_LOG_RATIO = 16;

  /** The time between two restarts of one segment's log. */
  public static final class Epoch {
    private volatile boolean hasEnded;

    public boolean hasEnded() {
      return hasEnded;
    }
  }

  /**
   * A reader's live documents: those at the start of {@code epoch}, without the first {@code count}
   * of {@code documents}.
   */
  public record Position(Epoch epoch, int[] documents, int count) {}

  private Position latest = new Position(new Epoch(), new int[0], 0);

  /** The live documents at {@link #latest}; null before the first reader. */
  private @Nullable FixedBitSet liveDocuments;

  /** The immutable bits that those were copied from; null if all were live. */
  private @Nullable Bits source;

  public synchronized Position findPosition(LeafReader reader) {
    Bits bits = reader.getLiveDocs();
    FixedBitSet previous = liveDocuments;
    if (previous != null && Objects.equals(bits, source)) {
      return latest;
    }
    FixedBitSet current = new FixedBitSet(reader.maxDoc());
    current.set(0, current.length());
    if (bits != null) {
      bits.applyMask(current, 0);
    }
    if (previous != null) {
      int revivedCount = (int) FixedBitSet.andNotCount(current, previous);
      int deletedCount = (int) FixedBitSet.andNotCount(previous, current);
      if (revivedCount > 0 && deletedCount == 0 && hasLastDeletions(current, revivedCount)) {
        return new Position(latest.epoch, latest.documents, latest.count - revivedCount);
      }
      if (revivedCount == 0
          && latest.count + deletedCount <= current.length() / MIN_SEGMENT_TO_LOG_RATIO) {
        previous.andNot(current);
        appendDeletions(previous, deletedCount);
      } else {
        endEpoch();
      }
    }
    liveDocuments = current;
    source = bits;
    return latest;
  }

  private boolean hasLastDeletions(FixedBitSet documents, int count) {
    return count <= latest.count
        && Arrays.stream(latest.documents, latest.count - count, latest.count)
            .allMatch(documents::get);
  }

  /** Earlier positions share the array, and never read the appended elements. */
  private void appendDeletions(FixedBitSet deleted, int deletedCount) {
    int[] documents = ArrayUtil.grow(latest.documents, latest.count + deletedCount);
    int doc = -1;
    for (int i = 0; i < deletedCount; i++) {
      doc = deleted.nextSetBit(doc + 1);
      documents[latest.count + i] = doc;
    }
    latest = new Position(latest.epoch, documents, latest.count + deletedCount);
  }

  synchronized void endEpoch() {
    latest.epoch.hasEnded = true;
    latest = new Position(new Epoch(), new int[0], 0);
  }
}
