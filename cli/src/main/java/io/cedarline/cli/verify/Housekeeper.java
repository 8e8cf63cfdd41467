package io.cedarline.cli.verify;

import io.cedarline.cli.verify.client.Operator;
import io.cedarline.cli.verify.history.History;
import io.cedarline.cli.verify.history.Promise;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Runs splits, rollovers and repairs in turn. It belongs to one thread until that has stopped. */
final class Housekeeper {
  private static final String RESHARD = "_reshard";
  private static final String ROLLOVER = "_rollover";
  private static final String REPAIR = "_repair";

  private final Operator operator;
  private final WorkloadOptions options;
  private final RunLog log;
  private final Map<String, Integer> completedCounts = new TreeMap<>();
  private int stepNumber;
  private int shardCount = Operator.INITIAL_SHARD_COUNT;

  Housekeeper(Operator operator, WorkloadOptions options, RunLog log) {
    this.operator = operator;
    this.options = options;
    this.log = log;
  }

  void runNextTask() throws InterruptedException {
    Duration interval = options.duration.dividedBy(24);
    Thread.sleep(Math.min(interval.toMillis(), 10_000));
    switch (stepNumber++ % 3) {
      case 0 -> {
        int currentCount = operator.getShardCount();
        int nextCount = 2 * currentCount;
        if (currentCount > 0
            && nextCount <= options.maxShardCount
            && runTask(RESHARD, "{\"number_of_shards\": " + nextCount + "}")) {
          shardCount = nextCount;
        }
      }
      case 1 -> runTask(ROLLOVER, "{}");
      default -> runTask(REPAIR, "");
    }
  }

  private boolean runTask(String endpoint, String body) throws InterruptedException {
    log.addEntry("task " + endpoint + " " + body);
    boolean isCompleted = operator.runTask(endpoint, body);
    log.addEntry("task " + endpoint + (isCompleted ? " completed" : " did not start or failed"));
    if (isCompleted) {
      completedCounts.merge(endpoint, 1, Integer::sum);
    }
    return isCompleted;
  }

  Map<String, Integer> getCompletedCounts() {
    return completedCounts;
  }

  /** Requires a marker for each split, and for each initial shard in each rollover. */
  void checkMarkers(History history) {
    checkMarkerCount(history, "reshard", shardCount - Operator.INITIAL_SHARD_COUNT);
    int rolloverCount = completedCounts.getOrDefault(ROLLOVER, 0);
    checkMarkerCount(history, "rollover", rolloverCount * Operator.INITIAL_SHARD_COUNT);
  }

  private static void checkMarkerCount(History history, String origin, int minimumCount) {
    long count = history.countMarkers(origin);
    history
        .getFindings()
        .check(
            Promise.HOUSEKEEPING,
            count >= minimumCount,
            () -> "%d %s markers, but expected at least %d".formatted(count, origin, minimumCount));
  }
}
