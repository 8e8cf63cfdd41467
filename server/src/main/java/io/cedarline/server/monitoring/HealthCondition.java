package io.cedarline.server.monitoring;

import io.cedarline.cluster.health.ClusterHealth;
import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.health.ShardHealth;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.http.QueryParameters;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code wait_for_*} parameters of {@code _cluster/health}. */
final class HealthCondition {
  static final List<String> PARAMETERS =
      List.of(
          "wait_for_status",
          "wait_for_nodes",
          "wait_for_active_shards",
          "wait_for_no_initializing_shards",
          "wait_for_no_relocating_shards");

  private static final Pattern COMPARISON =
      Pattern.compile("(|>=|<=|>|<|ge\\(|le\\(|gt\\(|lt\\()(\\d{1,9})\\)?");

  private HealthCondition() {}

  static Predicate<ClusterHealth> parse(QueryParameters parameters) {
    HealthStatus worstStatus =
        HealthStatus.valueOf(
            parameters
                .getChoice("wait_for_status", "red", "yellow", "green")
                .toUpperCase(Locale.ROOT));
    IntPredicate nodeCount = parseComparison(parameters.getString("wait_for_nodes", ">=0"));
    Predicate<ClusterHealth> condition =
        health ->
            health.getStatus().compareTo(worstStatus) <= 0
                && nodeCount.test(health.reachableNodes().size());
    // A moving replica shows as an initializing copy on its new node.
    if (parameters.getBoolean("wait_for_no_initializing_shards", false)
        || parameters.getBoolean("wait_for_no_relocating_shards", false)) {
      condition = condition.and(health -> health.countCopies(ShardHealth.State.INITIALIZING) == 0);
    }
    return condition.and(parseActiveShards(parameters));
  }

  private static Predicate<ClusterHealth> parseActiveShards(QueryParameters parameters) {
    if (parameters.getString("wait_for_active_shards", "").equals("all")) {
      return health -> ClusterHealth.getWorstStatus(health.shards()) == HealthStatus.GREEN;
    }
    int minimum = parameters.getInt("wait_for_active_shards", 0, 0, Integer.MAX_VALUE);
    return health -> health.countCopies(ShardHealth.State.STARTED) >= minimum;
  }

  private static IntPredicate parseComparison(String text) {
    Matcher matcher = COMPARISON.matcher(text);
    if (!matcher.matches()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "parameter [wait_for_nodes] is [" + text + "], expected N, >=N, <=N, >N or <N");
    }
    int bound = Integer.parseInt(matcher.group(2));
    return switch (matcher.group(1)) {
      case ">=", "ge(" -> count -> count >= bound;
      case "<=", "le(" -> count -> count <= bound;
      case ">", "gt(" -> count -> count > bound;
      case "<", "lt(" -> count -> count < bound;
      default -> count -> count == bound;
    };
  }
}
