package io.cedarline.cluster.health;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Prints health and control traffic for each second around a metadata failover of 200 simulated
 * nodes. Copy it into the tests of the cluster module, and run it with -Xmx6g. See
 * journal/control-plane.md.
 */
class LargeFailoverExperiment {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 200);
  private final Map<String, LongSummaryStatistics> sizesByRpc = new TreeMap<>();
  private final Map<String, Integer> countsByStatus = new TreeMap<>();

  @Test
  void measureFailover() {
    for (int index = 0; index < 4; index++) {
      cluster.createIndex("items-" + index, 1024);
    }
    cluster.runFor(Duration.ofSeconds(3));
    cluster
        .getNetwork()
        .setMessageObserver(
            (packet, bytes) ->
                sizesByRpc
                    .computeIfAbsent(packet.rpcName(), _ -> new LongSummaryStatistics())
                    .accept(bytes.length));
    runPhase("before", 3, 0);
    cluster.awaitLeader(ShardId.METADATA).kill();
    runPhase("starved managers", 10, 80);
    runPhase("normal managers", 5, 0);
  }

  /** Sends ten health requests a second, and pauses the managers for pauseMillis of each 100. */
  private void runPhase(String name, int secondCount, int pauseMillis) {
    List<SimulatedNode> managers =
        cluster.getNodes().stream().limit(3).filter(cluster.getRunningNodes()::contains).toList();
    for (int second = 0; second < secondCount; second++) {
      for (int step = 0; step < 10; step++) {
        var _ =
            cluster
                .getNode(100 + step)
                .getProcess()
                .getHealth()
                .getHealth("_all")
                .handle((health, error) -> error == null ? health.getStatus().name() : "failed")
                .thenAccept(status -> countsByStatus.merge(status, 1, Integer::sum));
        managers.forEach(node -> node.getRuntime().pause());
        cluster.runFor(Duration.ofMillis(pauseMillis));
        managers.forEach(node -> node.getRuntime().resume());
        cluster.runFor(Duration.ofMillis(100 - pauseMillis));
      }
      StringBuilder line = new StringBuilder("%s, %d s: %s".formatted(name, second, countsByStatus));
      sizesByRpc.forEach(
          (rpc, sizes) ->
              line.append(" %s=%d/%dKB".formatted(rpc, sizes.getCount(), sizes.getSum() / 1000)));
      System.out.println(line);
      sizesByRpc.clear();
      countsByStatus.clear();
    }
  }
}
