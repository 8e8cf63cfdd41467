package io.cedarline.search.batch;

import io.cedarline.search.resident.FrequencyTiers;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TierOrderKey;
import io.cedarline.search.resident.Tiers;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * Discards most documents of a conjunction's leading term that fail another clause, by sequential
 * reads of data of type {@code V} in the order of the term's tiers. The candidates that remain
 * still need the exact test. The searching thread owns an instance.
 */
abstract sealed class TierPrefilter<V extends Accountable> permits BloomPrefilter, GeoPrefilter {
  /** The most documents that one call of {@link #appendCandidates} tests. */
  static final int MAX_RANGE_LENGTH = 8192;

  /** Selects candidates by whether one of the other terms may occur more than once in them. */
  enum Repetition {
    IGNORED,
    POSSIBLE,
    IMPOSSIBLE
  }

  private final ResidentView view;
  private final FilterPlanner.ScoredTerm lead;
  private final TierOrderKey<V> key;
  private @Nullable PerSegment<FrequencyTiers> tiers;
  private @Nullable PerSegment<V> data;

  TierPrefilter(ResidentView view, FilterPlanner.ScoredTerm lead, TierOrderKey<V> key) {
    this.view = view;
    this.lead = lead;
    this.key = key;
  }

  /** Returns null unless {@code cover} is one scored term. */
  static FilterPlanner.@Nullable ScoredTerm findLead(FilterPlanner planner, List<SetFilter> cover) {
    return cover.size() == 1 ? planner.findScoredTerm(cover.getFirst()) : null;
  }

  /** Returns whether {@link Repetition} considers every scored term but the leading one. */
  boolean hasAllScoredTerms() {
    return false;
  }

  /** Returns whether {@link #appendCandidates} supports {@code segment}. */
  final boolean hasData(Segment segment) throws IOException {
    if (countDocuments(segment) < Tiers.MIN_DOCUMENT_COUNT) {
      return false;
    }
    if (data == null) {
      data = key.getValues(view, lead.postings(), this::getTiers);
    }
    return data.get(segment) != null && getTiers().get(segment) != null;
  }

  final V getData(Segment segment) {
    return Objects.requireNonNull(Objects.requireNonNull(data).get(segment));
  }

  final int countDocuments(Segment segment) {
    return lead.filter().getCount(segment);
  }

  final PerSegment<FrequencyTiers> getTiers() throws IOException {
    if (tiers == null) {
      tiers = view.getFrequencyTiers(lead.term(), lead.postings());
    }
    return tiers;
  }

  /**
   * Appends the candidates at the positions from {@code start} to {@code end} of the term's tiers
   * to the {@code count} documents in {@code target}, and returns the new count.
   */
  abstract int appendCandidates(
      Segment segment, int start, int end, Repetition repetition, int[] target, int count);

  /** Replaces positions with their documents, in a loop in which the cache misses overlap. */
  final void resolvePositions(Segment segment, int[] positions, int start, int end) {
    int[] documents =
        Objects.requireNonNull(Objects.requireNonNull(tiers).get(segment)).getDocuments();
    for (int i = start; i < end; i++) {
      positions[i] = documents[positions[i]];
    }
  }
}
