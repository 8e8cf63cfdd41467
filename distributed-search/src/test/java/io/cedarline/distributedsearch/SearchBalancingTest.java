package io.cedarline.distributedsearch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.common.runtime.WorkerPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three rows of four simulated nodes, with random arrivals and random service times. */
class SearchBalancingTest {
  private static final SearchOptions UNCACHED = new SearchOptions(null, false, false, () -> false);
  private static final int ROW_SIZE = 4;
  private static final long SERVICE_NANOS = Duration.ofMillis(5).toNanos();

  /** Searches per second of three rows. */
  private static final int CAPACITY = 600;

  private record Phase(
      double successRate, int failureCount, long p99Millis, double queriesPerSearch) {}

  private final Random random = new Random(1);
  private final List<Long> latencies = new ArrayList<>();
  private SearchCluster cluster;
  private int failureCount;
  private int slowdownOfLastNode = 1;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        new SearchCluster(
            1,
            ROW_SIZE,
            directory,
            new SearchCluster.Contents(2 * ROW_SIZE, 16, SearchCluster::formatSource));
  }

  @AfterEach
  void closeCluster() {
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    cluster.close();
  }

  /** Counts the searches that end during the phase. The last node coordinates none. */
  private Phase offerLoad(double capacityShare, double seconds) {
    latencies.clear();
    failureCount = 0;
    long queryCount = cluster.sumCounter(NodeCounter.SEARCH_QUERIES);
    long endNanos = cluster.scheduler.getNanoTime() + (long) (seconds * 1e9);
    while (cluster.scheduler.getNanoTime() < endNanos) {

      for (SearchNode node : cluster.nodes) {
        int slowdown = node.equals(cluster.nodes.getLast()) ? slowdownOfLastNode : 1;
        // Half of a query's cost is fixed, and a quarter is for each of its two shards.
        long maxFixedNanos = SERVICE_NANOS * slowdown;
        node.runtime.setServiceTime(
            WorkerPool.SEARCH, Duration.ofNanos(random.nextLong(maxFixedNanos)));
        node.queryListener =
            () ->
                node.runtime.addPoolWork(
                    WorkerPool.SEARCH, Duration.ofNanos(random.nextLong(maxFixedNanos / 2)));
      }
      cluster
          .startSearch(
              cluster.nodes.get(random.nextInt(cluster.nodes.size() - 1)),
              "{'size':%d,'query':{'term':{'rank':%d}}}"
                  .formatted(random.nextInt(2), random.nextInt(100, 10_000)),
              UNCACHED)
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  latencies.add(response.tookMillis());
                } else {
                  failureCount++;
                }
              });
      cluster.scheduler.runFor(
          Duration.ofNanos((long) (random.nextExponential() * 1e9 / (capacityShare * CAPACITY))));
    }
    latencies.sort(null);
    return new Phase(
        latencies.size() / seconds,
        failureCount,
        latencies.get(latencies.size() * 99 / 100),
        (double) (cluster.sumCounter(NodeCounter.SEARCH_QUERIES) - queryCount) / latencies.size());
  }

  @Test
  void concurrentSearchesReplaceAPausedNodeByTheSameNodes() {
    cluster.awaitEpochRecovery();
    SearchNode paused = cluster.nodes.getLast();
    paused.runtime.pause();
    offerLoad(0.2, 1);
    cluster.scheduler.runFor(Duration.ofMillis(500));
    Set<SearchNode> askedNodes = new HashSet<>();
    cluster.nodes.forEach(node -> node.queryListener = () -> askedNodes.add(node));

    SearchNode coordinator = cluster.nodes.get(cluster.nodes.size() - 2);
    IntStream.range(0, 30)
        .mapToObj(rank -> "{'query':{'term':{'rank':%d}},'sort':'rank'}".formatted(rank))
        .map(body -> cluster.startSearch(coordinator, body, UNCACHED))
        .toList()
        .forEach(cluster.scheduler::awaitResult);
    paused.runtime.resume();

    // Each of the paused node's two shards needs one other node.
    assertThat(askedNodes).hasSizeBetween(ROW_SIZE, ROW_SIZE + 1);
  }

  @Test
  void slowNodeGetsOnlyWhatItCanServe() {
    Phase quiet = offerLoad(0.6, 5);
    slowdownOfLastNode = 3;
    assertThat(offerLoad(0.6, 2).failureCount).isZero();

    Phase slow = offerLoad(0.6, 8);

    assertThat(slow.failureCount).isZero();
    assertThat(slow.p99Millis).isLessThan(3 * quiet.p99Millis);
  }

  @Test
  void slowNodeDoesNotSetTheThroughputOfItsRow() {
    slowdownOfLastNode = 3;
    offerLoad(1.2, 7);

    // The best plans serve 500 a second: 67 with the slow node, 133 with two others in place of it,
    // and 300 on the other rows.
    assertThat(offerLoad(1.2, 5).successRate).isGreaterThan(0.9 * 500);
  }

  @Test
  void doubledRateShedsNothingAndThreeTimesSaturationKeepsTheThroughput() {
    offerLoad(0.45, 2);
    assertThat(offerLoad(0.9, 6).failureCount).isZero();
    offerLoad(3, 7);

    assertThat(offerLoad(3, 3).successRate).isGreaterThan(0.9 * CAPACITY);
  }
}
