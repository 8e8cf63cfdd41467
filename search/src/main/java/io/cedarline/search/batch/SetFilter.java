package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentSet;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.SetKey;
import io.cedarline.search.resident.SortedInts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Matches the documents of a resident set, such as those of a term. */
final class SetFilter implements Filter {
  static final int NOT_IN_COVER = Integer.MAX_VALUE;

  private final SetKey<?> key;
  private final PerSegment<? extends DocumentSet> sets;
  private final List<Segment> segments;
  private long count = -1;

  /** The index of this set in the cover of the running top-k search. */
  int coverRank = NOT_IN_COVER;

  SetFilter(SetKey<?> key, PerSegment<? extends DocumentSet> sets, List<Segment> segments) {
    this.key = key;
    this.sets = sets;
    this.segments = segments;
  }

  SetKey<?> getKey() {
    return key;
  }

  PerSegment<? extends DocumentSet> getSets() {
    return sets;
  }

  @Nullable DocumentSet findSet(Segment segment) {
    return sets.get(segment);
  }

  int getCount(Segment segment) {
    DocumentSet set = sets.get(segment);
    return set == null ? 0 : set.getCount();
  }

  boolean hasLiveDocument() {
    for (Segment segment : segments) {
      DocumentSet set = sets.get(segment);
      if (set != null && set.containsAny(segment.reader().getLiveDocs())) {
        return true;
      }
    }
    return false;
  }

  static long countAll(List<SetFilter> sets, Segment segment) {
    long count = 0;
    for (SetFilter set : sets) {
      count += set.getCount(segment);
    }
    return count;
  }

  /** The count is exact. */
  @Override
  public long estimateCount() {
    if (count < 0) {
      count = 0;
      for (Segment segment : segments) {
        count += getCount(segment);
      }
    }
    return count;
  }

  @Override
  public List<SetFilter> findCover() {
    return List.of(this);
  }

  @Override
  public boolean isUnionOfSets() {
    return true;
  }

  @Override
  public void addMatches(Window window) {
    DocumentSet set = sets.get(window.segment);
    if (set == null) {
      return;
    }
    long[] target = window.words;
    long[] words = set.getExactWords();
    if (words != null) {
      int firstWord = window.getFirstWord();
      for (int i = 0; i < window.wordCount; i++) {
        target[i] |= words[firstWord + i];
      }
      return;
    }
    int[] members = Objects.requireNonNull(set.getDocuments());
    for (int i = seek(set, members, window.start);
        i < members.length && members[i] < window.end;
        i++) {
      int bit = members[i] - window.start;
      target[bit >>> 6] |= 1L << bit;
    }
  }

  @Override
  public int selectSlots(Batch batch, int[] slots) {
    return equals(batch.source)
        ? batch.selectAll(slots)
        : selectMembers(sets.get(batch.segment), batch, slots);
  }

  /** As {@link #selectSlots}, for a {@code set} of the batch's segment that is null if empty. */
  static int selectMembers(@Nullable DocumentSet set, Batch batch, int[] slots) {
    if (set == null) {
      return 0;
    }
    if (set.getCount() == batch.segment.maxDoc()) {
      return batch.selectAll(slots);
    }
    int[] members = set.getDocuments();
    if (members != null && set.getExactWords() == null && hasFewerInSpan(members.length, batch)) {
      return lookUpMembers(set, members, batch, slots);
    }
    long[] words = set.getWords();
    int slotCount =
        words == null ? batch.selectAll(slots) : probe(words, set.getShift(), batch, slots);
    return members == null || slotCount == 0 || set.getExactWords() != null
        ? slotCount
        : retainMembers(set, members, batch, slots, slotCount);
  }

  /** Returns whether looking up each member in the batch is likely faster than the reverse. */
  private static boolean hasFewerInSpan(int memberCount, Batch batch) {
    int span = batch.getSpan();
    return span <= Window.SIZE
        && batch.count >= Long.SIZE
        && (long) memberCount * span < (long) batch.count * batch.segment.maxDoc();
  }

  private static int lookUpMembers(DocumentSet set, int[] members, Batch batch, int[] slots) {
    char[] slotTable = batch.scratch.getSlotTable(batch);
    int[] documents = batch.documents;
    int first = documents[0];
    int last = documents[batch.count - 1];
    int slotCount = 0;
    for (int i = seek(set, members, first); i < members.length && members[i] <= last; i++) {
      int slot = slotTable[members[i] - first];
      slots[slotCount] = slot;
      slotCount += slot < batch.count && documents[slot] == members[i] ? 1 : 0;
    }
    return slotCount;
  }

  /** Without a branch, the processor overlaps the cache misses of many documents. */
  private static int probe(long[] words, int shift, Batch batch, int[] slots) {
    int[] documents = batch.documents;
    int slotCount = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      int bit = documents[slot] >>> shift;
      slots[slotCount] = slot;
      slotCount += (int) (words[bit >>> 6] >>> bit) & 1;
    }
    return slotCount;
  }

  /** Each array is read in a loop of its own, so that its cache misses overlap. */
  private static int retainMembers(
      DocumentSet set, int[] members, Batch batch, int[] slots, int slotCount) {
    int[] starts = batch.scratch.acquireInts();
    int[] firstMembers = batch.scratch.acquireInts();
    for (int i = 0; i < slotCount; i++) {
      starts[i] = set.estimateRank(batch.documents[slots[i]]);
    }
    for (int i = 0; i < slotCount; i++) {
      // Nearly every document is at one of these two positions, or is absent.
      int position = starts[i] + ((members[starts[i]] - batch.documents[slots[i]]) >>> 31);
      firstMembers[i] = members[Math.min(position, members.length - 1)];
    }
    int retainedCount = 0;
    for (int i = 0; i < slotCount; i++) {
      int doc = batch.documents[slots[i]];
      int member = firstMembers[i];
      if (member < doc) {
        member = members[Math.min(SortedInts.advance(members, starts[i], doc), members.length - 1)];
      }
      slots[retainedCount] = slots[i];
      retainedCount += member == doc ? 1 : 0;
    }
    batch.scratch.release(firstMembers);
    batch.scratch.release(starts);
    return retainedCount;
  }

  private static int seek(DocumentSet set, int[] members, int target) {
    return SortedInts.advance(members, set.findStart(target), target);
  }
}
