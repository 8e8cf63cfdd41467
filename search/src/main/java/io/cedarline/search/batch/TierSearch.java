package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentOrder;
import io.cedarline.search.resident.FrequencyTiers;
import io.cedarline.search.resident.KdTree;
import io.cedarline.search.resident.KdTreeKey;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TierTreeKey;
import io.cedarline.search.resident.Tiers;
import io.cedarline.search.resident.ValueTiers;
import io.cedarline.search.resident.ValueTiersKey;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best hits by visiting the tiers of a cover's sets, over all segments, in the order of
 * the best key that each could hold. It stops at the first tier that cannot improve the hits.
 */
final class TierSearch {
  private static final int MAX_SET_TO_COVER_RATIO = 2;

  /** A term with this many documents in a segment is prefiltered whole in about a microsecond. */
  private static final int MAX_EAGERLY_PREFILTERED_COUNT = 8192;

  /** Testing this many candidates costs less than bounding their tiers. */
  private static final int MAX_UNORDERED_CANDIDATE_COUNT = 24;

  private final BitSet completedSegments = new BitSet();
  private final ResidentView view;
  private final Scanner scanner;
  private final ScorerPlanner.Plan plan;
  private final @Nullable TierPrefilter<?> prefilter;
  private final Scorer scorer;
  private final TopHits hits;
  private final PriorityQueue<Step> steps = new PriorityQueue<>();

  /** Returns false if the search must end. */
  @FunctionalInterface
  private interface Action {
    boolean run() throws IOException;
  }

  /** Work that can find no document whose first two keys are lower. */
  private record Step(Segment segment, long bestKey, long secondKey, Action action)
      implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int order = Long.compare(bestKey, other.bestKey);
      return order != 0 ? order : Long.compare(secondKey, other.secondKey);
    }
  }

  TierSearch(
      ResidentView view,
      Scanner scanner,
      ScorerPlanner.Plan plan,
      @Nullable TierPrefilter<?> prefilter,
      TopHits hits) {
    this.prefilter = prefilter;
    this.view = view;
    this.scanner = scanner;
    this.plan = plan;
    scorer = plan.scorer();
    this.hits = hits;
  }

  /**
   * A document is accounted to the first set of the cover that holds it, so the bounds of a set's
   * tiers leave out the scores of the sets before it. When the search gets to a set that is much
   * larger than {@code smallestCover}, it scans that cover instead, which completes the segment.
   */
  void searchByScore(
      List<SetFilter> cover,
      List<SetFilter> smallestCover,
      List<KdTree.Dimension> dimensions,
      FilterPlanner planner)
      throws IOException {
    for (SetFilter set : cover) {
      ScoredSet scored = new ScoredSet(set, planner.findScoredTerm(set), dimensions);
      for (Segment segment : view.getSegments()) {
        if (set.findSet(segment) != null) {
          ScoreLimits limits = new ScoreLimits(segment, set.coverRank, null);
          addScoreStep(
              segment,
              scorer.computeMaxScore(limits),
              () ->
                  set.getCount(segment)
                          > MAX_SET_TO_COVER_RATIO * SetFilter.countAll(smallestCover, segment)
                      ? completeSegment(segment, smallestCover)
                      : scored.expand(segment));
        }
      }
    }
    runSteps();
  }

  /** A set of the cover. Its tiers are loaded only if the search gets to it. */
  private final class ScoredSet {
    private final SetFilter set;
    private final FilterPlanner.@Nullable ScoredTerm term;

    private final List<KdTree.Dimension> dimensions;
    private final Map<Integer, PerSegment<KdTree>> treesByTierClass = new HashMap<>();
    private @Nullable PerSegment<FrequencyTiers> tiersBySegment;
    private @Nullable PerSegment<KdTree> setTrees;
    private @Nullable PerSegment<ValueTiers> tieTiers;

    ScoredSet(
        SetFilter set, FilterPlanner.@Nullable ScoredTerm term, List<KdTree.Dimension> dimensions) {

      this.dimensions = dimensions;
      this.set = set;
      this.term = term;
    }

    boolean expand(Segment segment) throws IOException {
      if (set.getCount(segment) < Tiers.MIN_DOCUMENT_COUNT) {
        return scanSet(segment, set);
      }
      if (term == null) {
        return dimensions.isEmpty() ? expandTies(segment) : expandTree(segment);
      }
      int[] candidates =
          prefilter instanceof BloomPrefilter bloom
                  && set.getCount(segment) <= MAX_EAGERLY_PREFILTERED_COUNT
              ? bloom.findCandidates(segment, MAX_UNORDERED_CANDIDATE_COUNT)
              : null;
      if (candidates != null) {
        return scanner.scanArray(
            segment, candidates, 0, candidates.length, set, null, plan.prefilter(), hits);
      }
      if (tiersBySegment == null) {
        tiersBySegment =
            prefilter != null
                ? prefilter.getTiers()
                : view.getFrequencyTiers(term.term(), term.postings());
      }
      FrequencyTiers tiers = tiersBySegment.get(segment);
      if (tiers == null) {
        return scanSet(segment, set);
      }
      TierCursor cursor =
          new TierCursor(
              new TierCursor.Context(scanner, plan, hits, set),
              segment,
              tiers,
              prefilter != null && prefilter.hasData(segment) ? prefilter : null);
      for (int i = 0; i < tiers.getTierCount(); i++) {
        int tier = i;
        boolean isSplit =
            !dimensions.isEmpty()
                && TierTreeKey.hasTree(
                    set.getCount(segment), tiers.getOffset(tier + 1) - tiers.getOffset(tier));
        ScoreLimits.Tier limits =
            new ScoreLimits.Tier(
                set,
                term.term().field(),
                tiers.getMaxTermFrequency(tier),
                tiers.getMaxFieldFrequency(tier),
                tiers.getMinNorm(tier),
                tiers.getMaxNorm(tier));
        if (isSplit) {
          addScoreStep(
              segment,
              scorer.computeMaxScore(new ScoreLimits(segment, set.coverRank, limits)),
              () ->
                  tryAddTree(segment, getTierTrees(term, tiers.getTierClass(tier)), limits)
                      || scanTier(segment, set, tiers, tier, limits));
        } else {
          cursor.addTier(tier, limits);
        }
      }
      return addCursorStep(segment, cursor);
    }

    private boolean addCursorStep(Segment segment, TierCursor cursor) {
      addScoreStep(
          segment,
          cursor.findMaxScore(),
          () -> cursor.scanBestParts() && addCursorStep(segment, cursor));
      return true;
    }

    /** Scores that depend on no term or column mostly tie, so the second sort key decides. */
    private boolean expandTies(Segment segment) throws IOException {
      List<SortKeys.Key> keys = hits.getKeys();
      DocumentOrder order = keys.size() > 1 ? keys.get(1).findOrder() : null;
      if (order == null) {
        return scanSet(segment, set);
      }
      if (tieTiers == null) {
        tieTiers = new ValueTiersKey(set.getKey(), order, false).getTiers(view, set.getSets());
      }
      ValueTiers tiers = tieTiers.get(segment);
      float maxScore = scorer.computeMaxScore(new ScoreLimits(segment, set.coverRank, null));
      if (tiers == null) {
        // Ties usually break by routing hash, and then only the first shard's segments are scanned.
        addStep(segment, maxScore, keys.get(1).findMinKey(segment), () -> scanSet(segment, set));
      } else {
        addTieTier(segment, tiers, 0, maxScore);
      }
      return true;
    }

    private void addTieTier(Segment segment, ValueTiers tiers, int tier, float maxScore) {
      addStep(
          segment,
          maxScore,
          tiers.getMinKey(tier),
          () -> {
            if (tier == tiers.getTierCount()) {
              return scanSet(segment, set);
            }
            addTieTier(segment, tiers, tier + 1, maxScore);
            return scanTier(segment, set, tiers, tier, null);
          });
    }

    private boolean expandTree(Segment segment) throws IOException {
      if (setTrees == null) {
        setTrees = new KdTreeKey(set.getKey(), dimensions).getTrees(view, set.getSets());
      }
      return tryAddTree(segment, setTrees, null) || scanSet(segment, set);
    }

    private PerSegment<KdTree> getTierTrees(FilterPlanner.ScoredTerm scored, int tierClass)
        throws IOException {
      PerSegment<KdTree> trees = treesByTierClass.get(tierClass);
      if (trees == null) {
        trees =
            new TierTreeKey(scored.term(), tierClass, dimensions)
                .getTrees(view, scored.postings(), Objects.requireNonNull(tiersBySegment));
        treesByTierClass.put(tierClass, trees);
      }
      return trees;
    }

    /** Returns false if {@code segment} has no tree. */
    private boolean tryAddTree(
        Segment segment, PerSegment<KdTree> trees, ScoreLimits.@Nullable Tier tier) {
      KdTree tree = trees.get(segment);
      return tree != null && addNodes(segment, tree, List.of(tree.getRoot()), tier);
    }

    private boolean addNodes(
        Segment segment, KdTree tree, List<KdTree.Node> nodes, ScoreLimits.@Nullable Tier tier) {
      for (KdTree.Node node : nodes) {
        ScoreLimits.Cell cell = new ScoreLimits.Cell(dimensions, node.bounds());
        addScoreStep(
            segment,
            scorer.computeMaxScore(new ScoreLimits(segment, set.coverRank, tier, cell)),
            () ->
                node.children().isEmpty()
                    ? scanner.scanArray(
                        segment,
                        tree.getDocuments(),
                        node.start(),
                        node.end(),
                        set,
                        tier,
                        narrowFilter(segment, set, tier),
                        hits)
                    : addNodes(segment, tree, node.children(), tier));
      }
      return true;
    }
  }

  /**
   * Scores often tie, and then the routing hash usually decides. Each shard has its own range of
   * hashes, so the ties of most shards need no visit.
   */
  private void addScoreStep(Segment segment, float maxScore, Action action) {
    List<SortKeys.Key> keys = hits.getKeys();
    long secondKey = keys.size() > 1 ? keys.get(1).findMinKey(segment) : Long.MIN_VALUE;
    addStep(segment, maxScore, secondKey, action);
  }

  private void addStep(Segment segment, float maxScore, long secondKey, Action action) {
    if (hits.isCompetitiveScore(maxScore)) {
      steps.add(new Step(segment, SortKeys.Score.BEST_FIRST.toKey(maxScore), secondKey, action));
    }
  }

  private void runSteps() throws IOException {
    boolean continues = true;
    while (continues && !steps.isEmpty()) {
      Step step = steps.remove();
      continues = hits.isCompetitive(step.bestKey) && (isObsolete(step) || step.action.run());
    }
  }

  private boolean isObsolete(Step step) {
    return completedSegments.get(step.segment.index())
        || (step.bestKey == hits.getThreshold()
            && !hits.isCompetitive(step.segment, step.bestKey, step.secondKey));
  }

  /** Returns a prefilter for the competitive documents that are accounted to {@code set}. */
  private AndFilter narrowFilter(Segment segment, SetFilter set, ScoreLimits.@Nullable Tier tier) {
    return plan.narrowPrefilter(new ScoreLimits(segment, set.coverRank, tier), hits.getMinScore());
  }

  private boolean completeSegment(Segment segment, List<SetFilter> cover) throws IOException {
    completedSegments.set(segment.index());
    return scanner.scanSets(segment, cover, plan.prefilter(), hits);
  }

  private boolean scanSet(Segment segment, SetFilter set) throws IOException {
    return scanner.scanSets(segment, List.of(set), narrowFilter(segment, set, null), hits);
  }

  private boolean scanTier(
      Segment segment, SetFilter set, Tiers tiers, int tier, ScoreLimits.@Nullable Tier limits)
      throws IOException {
    return scanner.scanArray(
        segment,
        tiers.getDocuments(),
        tiers.getOffset(tier),
        tiers.getOffset(tier + 1),
        set,
        limits,
        narrowFilter(segment, set, limits),
        hits);
  }
}
