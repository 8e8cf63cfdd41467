package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.writecoordination.WriteItem;
import io.cedarline.writecoordination.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Concurrent new fields share changes of the metadata, each of which takes a commit. */
class DynamicFieldBatchTest {
  private static final int FIELD_COUNT = 64;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final List<WriteItem> items =
      IntStream.range(0, FIELD_COUNT)
          .mapToObj(
              i ->
                  TestDocuments.createIndexItem(
                      INDEX, "id-" + i, "{\"f%d\": 1}".formatted(i), null))
          .toList();

  private void assertSavedWithFewChanges(List<WriteResult> results) {
    assertThat(results).map(TestDocuments::getStatus).containsOnly(200);
    IndexDefinition definition = cluster.getState().indices().get(INDEX).definition();
    assertThat(parseJson(definition.mappingsJson()).path("properties")).hasSize(FIELD_COUNT);
    assertThat(definition.version()).isLessThanOrEqualTo(10);
  }

  @Test
  void shardsOfOneNodeShareAChange() {
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 32}}");

    assertSavedWithFewChanges(
        cluster.await(TestDocuments.writeBulk(fixture.getProcess(), items, null)));
  }

  @Test
  void steadyStreamOfNewFieldsStarvesNoNode() {
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 6}}");
    cluster.runFor(GuaranteeFixture.SETTLE_DURATION);
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(30), 0, 0, 0, Duration.ZERO));
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    int maxPendingCount = 100;

    for (int i = 0; i < 4 * maxPendingCount; i++) {
      String source = "{'f%d': 1}".formatted(i);
      writes.add(GuaranteeFixture.startWrite(fixture.getProcess(), "id-" + i, null, source));
      cluster.runFor(Duration.ofMillis(10));
      if (i >= maxPendingCount) {
        assertThat(writes.get(i - maxPendingCount)).as("write %d", i - maxPendingCount).isDone();
      }
    }

    assertThat(writes).map(cluster::await).map(TestDocuments::getStatus).containsOnly(200);
    IndexDefinition definition = cluster.getState().indices().get(INDEX).definition();
    assertThat(parseJson(definition.mappingsJson()).path("properties")).hasSameSizeAs(writes);
  }

  @Test
  void requestsOfOneShardShareAChange() {
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 1}}");
    List<CompletableFuture<List<WriteResult>>> writes =
        items.stream()
            .map(item -> TestDocuments.writeBulk(fixture.getProcess(), List.of(item), null))
            .toList();

    assertSavedWithFewChanges(
        writes.stream().map(write -> cluster.await(write).getFirst()).toList());
  }
}
