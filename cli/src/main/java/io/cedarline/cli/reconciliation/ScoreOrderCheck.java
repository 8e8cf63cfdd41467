package io.cedarline.cli.reconciliation;

import io.cedarline.cli.reconciliation.TextModel.Occurrence;
import io.cedarline.cli.workload.TextField;
import io.cedarline.cli.workload.TextQuery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks hits that are sorted by relevance, without knowing the server's exact statistics. */
final class ScoreOrderCheck implements OrderCheck {
  /** Covers the rounding of a score to a float. */
  private static final double SCORE_TOLERANCE = 1e-4;

  private final List<Hit> hits;
  private final TextModel model;
  private final @Nullable ScoreBounds bounds;

  /** One for each hit; empty unless such a profile determines the score. */
  private final List<TitleProfile> profiles;

  /** {@code bounds} is null if the server's statistics may include other shards' documents. */
  ScoreOrderCheck(List<Hit> hits, TextModel model, @Nullable ScoreBounds bounds) {
    this.hits = hits;
    this.model = model;
    this.bounds = bounds;
    TextQuery query = model.getQuery();
    boolean hasProfiles =
        query.combination() == TextQuery.Combination.TITLE_ONLY
            && query.operator() != TextQuery.Operator.PHRASE
            && !query.isFuzzy();
    profiles =
        hasProfiles ? hits.stream().map(hit -> createProfile(hit.listing())).toList() : List.of();
  }

  private TitleProfile createProfile(AnalyzedListing listing) {
    return TitleProfile.create(
        listing.shard(), listing.getTokens(TextField.TITLE).sequence(), model.getTerms());
  }

  @Override
  public void checkHits(Consumer<String> problems) {
    for (int rank = 0; rank < hits.size(); rank++) {
      Hit hit = hits.get(rank);
      if (rank > 0 && getScore(hit) > getScore(hits.get(rank - 1))) {
        problems.accept("hit " + hit.json() + " is out of order");
      }
      checkDominance(hit.listing(), rank, problems);
      if (bounds != null) {
        List<Occurrence> occurrences = model.findOccurrences(hit.listing());
        double minScore = bounds.computeMinScore(hit.listing(), occurrences);
        double maxScore = bounds.computeMaxScore(hit.listing(), occurrences);
        if (exceeds(minScore, getScore(hit)) || exceeds(getScore(hit), maxScore)) {
          problems.accept(
              "hit %s must score from %s to %s".formatted(hit.json(), minScore, maxScore));
        }
      }
    }
  }

  @Override
  public void checkOmitted(
      AnalyzedListing listing, List<Occurrence> occurrences, Consumer<String> problems) {
    checkDominance(listing, hits.size(), problems);
    if (bounds != null) {
      double lastScore = getScore(hits.getLast());
      double minScore = bounds.computeMinScore(listing, occurrences);
      if (exceeds(minScore, lastScore)) {
        problems.accept(
            "the last score is %s, but the omitted [%s] scores at least %s"
                .formatted(lastScore, listing.id(), minScore));
      }
    }
  }

  /** Checks that {@code listing} does not beat one of the first {@code hitCount} hits. */
  private void checkDominance(AnalyzedListing listing, int hitCount, Consumer<String> problems) {
    if (profiles.isEmpty()) {
      return;
    }
    TitleProfile profile = createProfile(listing);
    for (int rank = 0; rank < hitCount; rank++) {
      if (profile.dominates(profiles.get(rank))) {
        problems.accept(
            "hit %s ranks above [%s], whose title scores higher"
                .formatted(hits.get(rank).json(), listing.id()));
      }
    }
  }

  private static boolean exceeds(double first, double second) {
    return first > second * (1 + SCORE_TOLERANCE);
  }

  private static double getScore(Hit hit) {
    return hit.json().path("_score").asDouble();
  }
}
