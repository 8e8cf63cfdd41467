package io.cedarline.cluster.backup;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.simulation.TestSearches;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.index.CreateIndex;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.shard.backup.ExportCursor;
import io.cedarline.shard.backup.ExportPage;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoreMappingsTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final ClusterNode node = cluster.getProcess(0);

  private void writeDocument(String index, String id) {
    cluster.await(
        TestDocuments.write(node, TestDocuments.createIndexItem(index, id, "{\"a\": 1}", null)));
  }

  @Test
  void fieldThatIsMappedBeforeTheImportBeginsIndexesNoRestoredDocument() {
    IndexMetadata source =
        cluster.createIndex(
            "source",
            "{\"settings\": {\"number_of_shards\": 1}, \"mappings\": {\"dynamic\": false}}");
    writeDocument("source", "restored");
    RestoreSpec spec =
        new RestoreSpec(
            "listings",
            new RestoreSpec.Definition("{}", source.definition().mappingsJson()),
            List.of(),
            0,
            100,
            0,
            "first",
            null);
    UUID restored = node.getBackups().selectUuid(cluster.getState(), spec);
    CreateIndex creation = new CreateIndex(spec.createDefinition(restored), List.of());
    cluster.await(
        node.getMetadata().submit(new RestoreCommands.BeginRestore(creation, null), TIMEOUT));
    String mappings = "{\"properties\": {\"a\": {\"type\": \"long\"}}}";
    cluster.await(
        node.getIndices().putMappings("listings", SimulatedCluster.parseJson(mappings), TIMEOUT));

    assertThat(cluster.await(node.getBackups().beginRestore(spec))).isEqualTo(restored);
    ExportCursor cursor = ExportCursor.startAt(new ShardId(source.uuid(), HashRange.ALL));
    while (cursor != null) {
      ExportPage page = cluster.await(node.getBackups().exportPage(cursor));
      cluster.await(node.getBackups().importPage(restored, page.rows()));
      cursor = page.next();
    }
    cluster.await(node.getBackups().finishRestore(restored));
    writeDocument("listings", "later");
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.await(TestSearches.countDocuments(node, "listings"))).isEqualTo(2);
    assertThat(cluster.await(TestSearches.countMatches(node, "listings", "{\"term\": {\"a\": 1}}")))
        .isEqualTo(1);
  }
}
