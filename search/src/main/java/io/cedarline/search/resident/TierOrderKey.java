package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Identifies data about the documents of a term, in the order of its {@link FrequencyTiers}. */
public interface TierOrderKey<V extends Accountable> extends OptionalKey<V> {
  /** See journal/conjunctions.md. */
  int REQUIRED_USE_RATIO = 32;

  Term term();

  @Override
  default double getRequiredUseRatio() {
    return REQUIRED_USE_RATIO;
  }

  /** Returns null if {@code documents} get no such data. */
  @Nullable V buildValue(ResidentView view, Segment segment, int[] documents) throws IOException;

  /**
   * Returns the data for the {@code tiers} of {@code postings}; none if it does not fit, in which
   * case the tiers are not requested either.
   */
  default PerSegment<V> getValues(
      ResidentView view,
      PerSegment<Postings> postings,
      IOSupplier<PerSegment<FrequencyTiers>> tiers)
      throws IOException {
    return view.getOptionalValues(
        this,
        postings,
        (segment, set) -> {
          if (set.getCount() < Tiers.MIN_DOCUMENT_COUNT) {
            return null;
          }
          FrequencyTiers order = tiers.get().get(segment);
          if (order == null) {
            throw new NotResidentException("the tiers of the term are not resident");
          }
          return buildValue(view, segment, order.getDocuments());
        });
  }

  @Override
  default void preload(ResidentView view) throws IOException {
    PerSegment<Postings> postings = view.getPostings(new SetKey.TermPostings(term()));
    getValues(view, postings, () -> view.getFrequencyTiers(term(), postings));
  }

  @Override
  default long estimateBytes() {
    return term().ramBytesUsed();
  }
}
