package io.cedarline.search.batch;

import io.cedarline.search.batch.TierPrefilter.Repetition;
import io.cedarline.search.resident.FrequencyTiers;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Scans the tiers of one term in one segment, best bound first. A batch pays one round of cache
 * misses for each clause, whatever its size, so small tiers are combined into ever larger batches.
 */
final class TierCursor {
  private static final int BATCH_GROWTH_FACTOR = 4;

  /** A tier that is likely to have more candidates is a batch of its own. */
  private static final int MAX_COMBINED_COUNT = 64;

  /** A prefilter is assumed to keep one in this many documents. */
  private static final int PREFILTER_RATIO = 16;

  /** What the cursors of one term share. */
  record Context(Scanner scanner, ScorerPlanner.Plan plan, TopHits hits, SetFilter set) {}

  /** The documents of {@code tier} that {@code repetition} selects. */
  private record Part(int tier, Repetition repetition, ScoreLimits.Tier limits) {}

  private final Context context;
  private final Segment segment;
  private final FrequencyTiers tiers;
  private final @Nullable TierPrefilter<?> prefilter;

  /** The remaining parts and their bounds. {@link #findMaxScore} moves the best to the end. */
  private final Part[] parts;

  private final float[] maxScores;
  private int partCount;
  private int minBatchSize = 1;

  TierCursor(
      Context context,
      Segment segment,
      FrequencyTiers tiers,
      @Nullable TierPrefilter<?> prefilter) {
    this.context = context;
    this.segment = segment;
    this.tiers = tiers;
    this.prefilter = prefilter;
    parts = new Part[(prefilter == null ? 1 : 2) * tiers.getTierCount()];
    maxScores = new float[parts.length];
  }

  /** Few documents that repeat some term repeat one of the query, so the others get a low bound. */
  void addTier(int tier, ScoreLimits.Tier limits) {
    if (prefilter == null || !prefilter.hasAllScoredTerms() || limits.maxFieldFrequency() == 1) {
      tryAddPart(tier, Repetition.IGNORED, limits);
    } else if (tryAddPart(tier, Repetition.POSSIBLE, limits)) {
      tryAddPart(tier, Repetition.IMPOSSIBLE, limits.withMaxFieldFrequency(1));
    }
  }

  /** Returns false if the part is not competitive. */
  private boolean tryAddPart(int tier, Repetition repetition, ScoreLimits.Tier limits) {
    float maxScore =
        context
            .plan
            .scorer()
            .computeMaxScore(new ScoreLimits(segment, context.set.coverRank, limits));
    if (!context.hits.isCompetitiveScore(maxScore)) {
      return false;
    }
    maxScores[partCount] = maxScore;
    parts[partCount++] = new Part(tier, repetition, limits);
    return true;
  }

  /** Returns the bound of the remaining documents, or {@link Scorer#NO_MATCH} if none remain. */
  float findMaxScore() {
    if (partCount == 0) {
      return Scorer.NO_MATCH;
    }
    int last = partCount - 1;
    int best = last;
    float maxScore = maxScores[last];
    for (int i = 0; i < last; i++) {
      if (maxScores[i] > maxScore) {
        maxScore = maxScores[i];
        best = i;
      }
    }
    Part part = parts[best];
    parts[best] = parts[last];
    parts[last] = part;
    maxScores[best] = maxScores[last];
    maxScores[last] = maxScore;
    return maxScore;
  }

  /** Scans one or more parts, after {@link #findMaxScore}. Returns false if the search must end. */
  boolean scanBestParts() throws IOException {
    Scratch scratch = Scratch.getForCurrentThread();
    int[] buffer = scratch.acquireInts();
    boolean continues =
        isSmall(parts[partCount - 1])
            ? scanSmallParts(buffer)
            : scanLargePart(parts[--partCount], buffer);
    scratch.release(buffer);
    minBatchSize = Math.min(BATCH_GROWTH_FACTOR * minBatchSize, MAX_COMBINED_COUNT);
    return continues;
  }

  private boolean isSmall(Part part) {
    return tiers.getOffset(part.tier + 1) - tiers.getOffset(part.tier)
        <= MAX_COMBINED_COUNT * (prefilter == null ? 1 : PREFILTER_RATIO);
  }

  private boolean scanSmallParts(int[] buffer) throws IOException {
    int count = 0;
    ScoreLimits.Tier limits = null;
    do {
      Part part = parts[--partCount];
      int start = tiers.getOffset(part.tier);
      int nextCount = appendCandidates(part, start, tiers.getOffset(part.tier + 1), buffer, count);
      if (nextCount > count) {
        limits = count == 0 ? part.limits : null;
        count = nextCount;
      }
    } while (count < minBatchSize
        && context.hits.isCompetitiveScore(findMaxScore())
        && isSmall(parts[partCount - 1]));
    if (limits == null) {
      Arrays.sort(buffer, 0, count);
    }
    return scanDocuments(buffer, 0, count, limits);
  }

  private boolean scanLargePart(Part part, int[] buffer) throws IOException {
    int start = tiers.getOffset(part.tier);
    int end = tiers.getOffset(part.tier + 1);
    if (prefilter == null) {
      return scanDocuments(tiers.getDocuments(), start, end, part.limits);
    }
    boolean continues = true;
    for (; start < end && continues; start += TierPrefilter.MAX_RANGE_LENGTH) {
      int rangeEnd = Math.min(end, start + TierPrefilter.MAX_RANGE_LENGTH);
      int count = appendCandidates(part, start, rangeEnd, buffer, 0);
      continues = scanDocuments(buffer, 0, count, part.limits);
    }
    return continues;
  }

  private int appendCandidates(Part part, int start, int end, int[] buffer, int count) {
    if (prefilter != null) {
      return prefilter.appendCandidates(segment, start, end, part.repetition, buffer, count);
    }
    System.arraycopy(tiers.getDocuments(), start, buffer, count, end - start);
    return count + end - start;
  }

  private boolean scanDocuments(
      int[] documents, int start, int end, ScoreLimits.@Nullable Tier limits) throws IOException {
    if (start == end) {
      return true;
    }
    AndFilter filter =
        context.plan.narrowPrefilter(
            new ScoreLimits(segment, context.set.coverRank, limits), context.hits.getMinScore());
    return context.scanner.scanArray(
        segment, documents, start, end, context.set, limits, filter, context.hits);
  }
}
