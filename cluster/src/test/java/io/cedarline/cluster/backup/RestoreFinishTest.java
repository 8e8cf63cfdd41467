package io.cedarline.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.simulation.TestSearches;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.backup.ExportCursor;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The last step of a restore, while indexing lags the import. */
class RestoreFinishTest {
  private static final Duration INDEXING_DELAY = Duration.ofSeconds(40);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final BackupService backups = cluster.getProcess(0).getBackups();

  private UUID importDocument(List<SimulatedNode> slowNodes) {
    cluster.createIndex("source", 1);
    cluster.await(
        TestDocuments.write(
            cluster.getProcess(0), TestDocuments.createIndexItem("source", "a", "{}", "key")));
    ShardId source = new ShardId(cluster.getState().indices().get("source").uuid(), HashRange.ALL);
    byte[] page = cluster.await(backups.exportPage(ExportCursor.startAt(source))).rows();
    RestoreSpec.Definition definition = new RestoreSpec.Definition("{}", "{}");
    UUID indexUuid =
        cluster.await(
            backups.beginRestore(
                new RestoreSpec("restored", definition, List.of(), 0, 0, 0, null, null)));
    for (SimulatedNode node : slowNodes) {
      // One long task occupies the pool, and later ones queue behind it.
      node.getRuntime().setServiceTime(WorkerPool.INDEXING, INDEXING_DELAY);
      node.getRuntime().getExecutor(WorkerPool.INDEXING).execute(() -> {});
      node.getRuntime().setServiceTime(WorkerPool.INDEXING, Duration.ofMillis(1));
    }
    cluster.await(backups.importPage(indexUuid, page));
    return indexUuid;
  }

  private void assertSearchableOnAllNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(cluster.await(TestSearches.countDocuments(node.getProcess(), "restored"))).isOne();
    }
  }

  @Test
  void indexOpensOnlyOnceItIsSearchable() {
    UUID indexUuid = importDocument(cluster.getNodes());

    assertThatThrownBy(() -> cluster.await(backups.finishRestore(indexUuid)))
        .hasMessageContaining("are still indexing the restored documents");
    assertThat(cluster.getState().indices().get("restored").restoring()).isTrue();

    cluster.runFor(INDEXING_DELAY);
    cluster.await(backups.finishRestore(indexUuid));
    assertSearchableOnAllNodes();
  }

  @Test
  void oneSearchableReplicaOfEachShardIsSufficient() {
    UUID indexUuid = importDocument(cluster.getNodes().subList(0, 2));

    cluster.await(backups.finishRestore(indexUuid));

    assertSearchableOnAllNodes();
  }
}
