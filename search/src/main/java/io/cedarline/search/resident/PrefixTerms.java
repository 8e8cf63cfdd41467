package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The first terms of one segment that start with a prefix, in order. Immutable. */
public final class PrefixTerms implements Accountable {
  private static final int OVERHEAD_BYTES = 64;

  private final byte[] bytes;

  /** The start of each term in {@code bytes}, and then the end of the last. */
  private final int[] offsets;

  private record Key(Term prefix, int maxCount) implements ResidentKey<PrefixTerms> {
    @Override
    public long estimateBytes() {
      return prefix.ramBytesUsed();
    }
  }

  private PrefixTerms(byte[] bytes, int[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  /** Returns the first {@code maxCount} terms of all segments that start with {@code prefix}. */
  public static NavigableSet<BytesRef> findTerms(ResidentView view, Term prefix, int maxCount)
      throws IOException {
    PerSegment<PrefixTerms> segmentTerms =
        view.getValues(new Key(prefix, maxCount), segment -> loadTerms(segment, prefix, maxCount));
    NavigableSet<BytesRef> union = new TreeSet<>();
    for (Segment segment : view.getSegments()) {
      PrefixTerms terms = segmentTerms.get(segment);
      if (terms != null) {
        terms.mergeInto(union, maxCount);
      }
    }
    return union;
  }

  private static @Nullable PrefixTerms loadTerms(Segment segment, Term prefix, int maxCount)
      throws IOException {
    TermsEnum iterator = Terms.getTerms(segment.reader(), prefix.field()).iterator();
    if (iterator.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END) {
      return null;
    }
    BytesRefBuilder bytes = new BytesRefBuilder();
    int[] offsets = new int[1];
    int count = 0;
    for (BytesRef term = iterator.term();
        term != null && count < maxCount && StringHelper.startsWith(term, prefix.bytes());
        term = iterator.next()) {
      bytes.append(term);
      offsets = ArrayUtil.grow(offsets, count + 2);
      offsets[++count] = bytes.length();
    }
    return count == 0
        ? null
        : new PrefixTerms(bytes.toBytesRef().bytes, Arrays.copyOf(offsets, count + 1));
  }

  private void mergeInto(NavigableSet<BytesRef> union, int maxCount) {
    for (int i = 0; i + 1 < offsets.length; i++) {
      BytesRef term = new BytesRef(bytes, offsets[i], offsets[i + 1] - offsets[i]);
      if (union.add(term) && union.size() > maxCount && union.removeLast().equals(term)) {
        return;
      }
    }
  }

  @Override
  public long ramBytesUsed() {
    return OVERHEAD_BYTES + (long) Integer.BYTES * offsets.length + bytes.length;
  }
}
