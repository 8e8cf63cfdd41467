package io.cedarline.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.search.parse.JsonOptions;
import io.cedarline.search.query.QueryLimits;
import io.cedarline.search.query.QueryNode;
import io.cedarline.search.query.QueryParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queries that change the scores of a node's best hits, one after another.
 *
 * @param hitCount how many hits the node ranks: the largest window, or the end of the page
 * @param sortedHitCount how many of them a stage reorders: the largest window, or the page size. It
 *     does not depend on {@code from}, so all pages are parts of one order.
 */
public record Rescore(List<Stage> stages, int hitCount, int sortedHitCount) {
  private static final int DEFAULT_WINDOW_SIZE = 10;
  private static final int MAX_WINDOW_SIZE = 10_000;
  private static final int MAX_STAGE_COUNT = 10;

  /** Combines the weighted score of a hit with that of a stage's query. */
  public enum Mode {
    TOTAL,
    MULTIPLY,
    AVG,
    MAX,
    MIN;

    float combine(float first, float second) {
      return switch (this) {
        case TOTAL -> first + second;
        case MULTIPLY -> first * second;
        case AVG -> (first + second) / 2;
        case MAX -> Math.max(first, second);
        case MIN -> Math.min(first, second);
      };
    }
  }

  /** Evaluates {@code query} for the first {@code windowSize} hits. */
  public record Stage(
      QueryNode query, int windowSize, float hitWeight, float queryWeight, Mode mode) {
    /** {@code queryScore} is NaN if the query does not match, or the hit is outside the window. */
    public float computeScore(float hitScore, float queryScore) {
      return Float.isNaN(queryScore)
          ? hitScore * hitWeight
          : mode.combine(hitScore * hitWeight, queryScore * queryWeight);
    }
  }

  /** Returns null if {@code search} has no stage. */
  static @Nullable Rescore parse(JsonOptions search, int from, int size) {
    List<JsonNode> bodies = search.getList("rescore");
    if (bodies.isEmpty()) {
      return null;
    }
    QueryLimits.checkLimit("the number of [rescore] stages", bodies.size(), MAX_STAGE_COUNT);
    List<Stage> stages = bodies.stream().map(Rescore::parseStage).toList();
    int sortedHitCount = stages.stream().mapToInt(Stage::windowSize).reduce(size, Math::max);
    return new Rescore(stages, Math.max(sortedHitCount, from + size), sortedHitCount);
  }

  private static Stage parseStage(JsonNode body) {
    JsonOptions options = new JsonOptions("rescore", body);
    int windowSize = options.getInt("window_size", DEFAULT_WINDOW_SIZE, 0);
    if (windowSize > MAX_WINDOW_SIZE) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "Rescore window [%d] is too large. It must be less than [%d]."
              .formatted(windowSize, MAX_WINDOW_SIZE));
    }
    JsonOptions query = new JsonOptions("rescore.query", options.require("query"));
    Stage stage =
        new Stage(
            QueryParser.parse(query.require("rescore_query")),
            windowSize,
            query.getNonNegativeFloat("query_weight", 1),
            query.getNonNegativeFloat("rescore_query_weight", 1),
            query.getEnum("score_mode", Mode.TOTAL));
    query.rejectUnreadKeys();
    options.rejectUnreadKeys();
    return stage;
  }
}
