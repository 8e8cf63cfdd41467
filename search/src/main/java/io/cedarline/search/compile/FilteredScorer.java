package io.cedarline.search.compile;

import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;

/** Matches the documents of another scorer that pass a further check. It never skips by score. */
abstract class FilteredScorer extends Scorer {
  final Scorer inner;
  private final TwoPhaseIterator matches;

  /** {@code checkCost} is that of {@link #acceptsMatch}, as in Lucene's match costs. */
  FilteredScorer(Scorer inner, float checkCost) {
    this.inner = inner;
    // A conjunction would unwrap a two-phase inner.iterator(), and could run its check last.
    TwoPhaseIterator innerMatches = inner.twoPhaseIterator();
    matches =
        new TwoPhaseIterator(
            innerMatches == null ? inner.iterator() : innerMatches.approximation()) {
          @Override
          public boolean matches() throws IOException {
            return (innerMatches == null || innerMatches.matches()) && acceptsMatch();
          }

          @Override
          public float matchCost() {
            return checkCost + (innerMatches == null ? 0 : innerMatches.matchCost());
          }
        };
  }

  /** {@link #inner} is on one of its matches. */
  abstract boolean acceptsMatch() throws IOException;

  @Override
  public final int docID() {
    return inner.docID();
  }

  @Override
  public final TwoPhaseIterator twoPhaseIterator() {
    return matches;
  }

  @Override
  public final DocIdSetIterator iterator() {
    return TwoPhaseIterator.asDocIdSetIterator(matches);
  }

  @Override
  public final float getMaxScore(int upTo) {
    return Float.POSITIVE_INFINITY;
  }
}
