package io.cedarline.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.feed.ConsumerSpec;
import io.cedarline.cluster.index.AliasAction;
import io.cedarline.cluster.index.CreateIndex;
import io.cedarline.cluster.metadata.Resolved;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Requests that overlap an unfinished restore. */
class RestoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final ClusterNode node = cluster.getProcess(0);

  private static RestoreSpec createSpec(String requestId) {
    return new RestoreSpec(
        "listings",
        new RestoreSpec.Definition("{\"index.repair.interval\":\"1s\"}", "{}"),
        List.of(new AliasAction(AliasAction.Type.ADD, "listings", "live", null, false)),
        0,
        0,
        0,
        requestId);
  }

  private UUID beginRestore(String requestId) {
    return cluster.await(node.getBackups().beginRestore(createSpec(requestId)));
  }

  @Test
  void lateAttemptReplacesNeitherItsOwnRetryNorALaterRestore() {
    UUID first = beginRestore("first");
    assertThat(beginRestore("first")).isEqualTo(first);
    assertThat(cluster.getState().deletedIndices()).isEmpty();

    UUID second = beginRestore("second");
    assertThatThrownBy(() -> beginRestore("first")).hasMessageContaining("was deleted");

    cluster.await(node.getBackups().finishRestore(second));
    assertThat(beginRestore("second")).isEqualTo(second);
    assertThat(cluster.getState().indices().get("listings").restoring()).isFalse();
    assertThat(cluster.getState().writeHistories()).isEmpty();
  }

  @Test
  void replacingARestoreEndsItsTasks() {
    UUID first = beginRestore("first");
    for (int i = 0; i < 10_000 && cluster.getState().getRunningTasks(first).isEmpty(); i++) {
      cluster.runFor(Duration.ofMillis(5));
    }
    assertThat(cluster.getState().getRunningTasks(first)).isNotEmpty();

    beginRestore("second");

    assertThat(cluster.getState().getRunningTasks(first)).isEmpty();
  }

  private void checkNewConsumer(ConsumerStart start) {
    cluster.await(
        node.getBackups()
            .checkNewConsumer(
                new ConsumerSpec("audit", "live", List.of(Origin.CLIENT), start, false, null)));
  }

  @Test
  void consumerIsRefusedBeforeTheImportBeginsAndASnapshotUntilItEnds() {
    UUID indexUuid = new UUID(1, 1);
    RestoreSpec spec = createSpec("first");
    cluster.await(
        node.getMetadata()
            .submit(
                new RestoreCommands.BeginRestore(
                    new CreateIndex(spec.createDefinition(indexUuid), spec.aliases())),
                TIMEOUT));
    assertThatThrownBy(() -> checkNewConsumer(ConsumerStart.NOW))
        .hasMessageContaining("is being restored");

    UUID second = beginRestore("second");
    checkNewConsumer(ConsumerStart.NOW);
    assertThatThrownBy(() -> checkNewConsumer(ConsumerStart.SNAPSHOT))
        .hasMessageContaining("is being restored");

    cluster.await(node.getBackups().finishRestore(second));
    checkNewConsumer(ConsumerStart.SNAPSHOT);
  }

  @Test
  void mappingHistoriesAreRequestedFromOneShardAtATime() {
    cluster.createIndex("wide", 12);
    AtomicLong requestCount = new AtomicLong();
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.rpcName().equals("backup.export_mappings")
                    && requestCount.incrementAndGet() > 0);
    var periods =
        node.getBackups()
            .exportMappings(Resolved.of(cluster.getState(), state -> state.indices().get("wide")));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(requestCount).hasValue(1);

    cluster.getNetwork().heal();
    assertThat(cluster.await(periods)).isEmpty();
  }
}
