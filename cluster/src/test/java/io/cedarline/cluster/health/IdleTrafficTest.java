package io.cedarline.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.common.index.IndexSettings;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the idle traffic per node of two clusters. The properties {@code smallNodeCount}, {@code
 * largeNodeCount} and {@code shardsPerNode} select their sizes.
 */
class IdleTrafficTest {
  private static final Logger LOG = LoggerFactory.getLogger(IdleTrafficTest.class);
  private static final int MEASURED_SECONDS = 2;

  private record Traffic(double messagesPerSecond, double bytesPerSecond) {}

  private static Traffic measureTrafficPerNode(int nodeCount, int shardsPerNode) {
    SimulatedCluster cluster = SimulatedCluster.start(1, nodeCount);
    for (int count = nodeCount * shardsPerNode; count > 0; count -= IndexSettings.MAX_SHARD_COUNT) {
      cluster.createIndex("items-" + count, Math.min(count, IndexSettings.MAX_SHARD_COUNT));
    }
    cluster.runFor(Duration.ofSeconds(3));
    Map<String, LongSummaryStatistics> sizesByRpc = new TreeMap<>();
    cluster
        .getNetwork()
        .setMessageObserver(
            (packet, bytes) ->
                sizesByRpc
                    .computeIfAbsent(packet.rpcName(), _ -> new LongSummaryStatistics())
                    .accept(bytes.length));
    cluster.runFor(Duration.ofSeconds(MEASURED_SECONDS));
    double nodeSeconds = nodeCount * (double) MEASURED_SECONDS;
    Function<LongSummaryStatistics, Traffic> toTraffic =
        sizes -> new Traffic(sizes.getCount() / nodeSeconds, sizes.getSum() / nodeSeconds);
    LongSummaryStatistics total = new LongSummaryStatistics();
    sizesByRpc.forEach(
        (name, sizes) -> {
          LOG.warn("{} nodes, {}: {}", nodeCount, name, toTraffic.apply(sizes));
          total.combine(sizes);
        });
    LOG.warn("{} nodes, total: {}", nodeCount, toTraffic.apply(total));
    return toTraffic.apply(total);
  }

  @Test
  void idleShardsShareTheirMessages() {
    int heartbeatsPerSecond = 20;
    int peerCount = 2;
    assertThat(measureTrafficPerNode(1 + peerCount, 10).messagesPerSecond)
        .isLessThan(3 * peerCount * heartbeatsPerSecond);
  }

  @Test
  void trafficPerNodeDoesNotGrowWithTheCluster() {
    int shardsPerNode = Integer.getInteger("shardsPerNode", 1);
    Traffic small = measureTrafficPerNode(Integer.getInteger("smallNodeCount", 6), shardsPerNode);
    Traffic large = measureTrafficPerNode(Integer.getInteger("largeNodeCount", 24), shardsPerNode);

    assertThat(large.messagesPerSecond).isLessThan(2 * small.messagesPerSecond);
    assertThat(large.bytesPerSecond).isLessThan(2 * small.bytesPerSecond);
  }
}
