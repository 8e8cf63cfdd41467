package io.cedarline.search.resident;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Identifies the documents that have any of several scored terms. */
public record TermUnionKey(List<Term> terms) implements SetKey<DocumentSet> {
  @Override
  public PerSegment<DocumentSet> findSets(ResidentView view) throws IOException {
    List<PerSegment<Postings>> postings = new ArrayList<>();
    for (Term term : terms) {
      postings.add(view.getPostings(new SetKey.TermPostings(term)));
    }
    return getSets(view, postings);
  }

  /** {@code postings} are those of {@link #terms}. */
  public PerSegment<DocumentSet> getSets(ResidentView view, List<PerSegment<Postings>> postings)
      throws IOException {
    return view.getValues(this, segment -> mergeSets(segment, postings));
  }

  private static @Nullable DocumentSet mergeSets(
      Segment segment, List<PerSegment<Postings>> postings) throws IOException {
    DocIdSetBuilder union = new DocIdSetBuilder(segment.maxDoc());
    for (PerSegment<Postings> sets : postings) {
      DocumentSet set = sets.get(segment);
      long[] words = set == null ? null : set.getExactWords();
      if (set != null && words != null) {
        FixedBitSet bits = new FixedBitSet(words, segment.maxDoc());
        union.grow(set.getCount()).add(new BitSetIterator(bits, set.getCount()));
      } else if (set != null) {
        union.grow(set.getCount()).add(new IntsRef(set.toArray(), 0, set.getCount()));
      }
    }
    return DocumentSet.collect(union.build().iterator(), segment.maxDoc());
  }

  @Override
  public long estimateBytes() {
    return terms.stream().mapToLong(Term::ramBytesUsed).sum();
  }
}
