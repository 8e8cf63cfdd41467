package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.metadata.state.Task;
import io.cedarline.shard.ShardReplica;
import io.cedarline.writecoordination.WriteItem;
import io.cedarline.writecoordination.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A field that is mapped dynamically during a rollover has one type in both generations. */
class RolloverFieldTypeTest {
  private static JsonNode getProperties(SimulatedCluster cluster) {
    return parseJson(cluster.getState().indices().get(INDEX).definition().mappingsJson())
        .path("properties");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void fieldsWithIntegersAndFractionsKeepTheirTypes(int seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 4}}");
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, String> typesByField = new TreeMap<>();

    CompletableFuture<Task> rollover =
        fixture.getProcess().getTasks().startRollover(INDEX, parseJson("{}"), TIMEOUT);
    for (int i = 0; i < 40; i++) {
      String field = "f" + i;
      List<WriteItem> items = new ArrayList<>();
      List<Boolean> fractionFlags = new ArrayList<>();
      for (int j = 0; j < 6; j++) {
        fractionFlags.add(random.nextBoolean());
        String source = "{\"%s\": %s}".formatted(field, fractionFlags.getLast() ? "2.5" : "3");
        items.add(TestDocuments.createIndexItem(INDEX, field + "-" + j, source, null));
      }
      var results = cluster.await(TestDocuments.writeBulk(fixture.getProcess(), items, null));
      String type = getProperties(cluster).path(field).path("type").asText();
      assertThat(results)
          .map(TestDocuments::getStatus)
          .containsExactlyElementsOf(
              fractionFlags.stream()
                  .map(isFraction -> isFraction && type.equals("long") ? 400 : 200)
                  .toList());
      typesByField.put(field, type);
      cluster.runFor(Duration.ofMillis(10L * i));
    }
    fixture.finishTask(rollover);

    JsonNode properties = getProperties(cluster);
    assertThat(typesByField.values()).containsOnly("long", "float");
    typesByField.forEach(
        (field, type) ->
            assertThat(properties.path(field).path("type").asText()).as(field).isEqualTo(type));
  }

  private static CompletableFuture<WriteResult> startWrite(
      GuaranteeFixture fixture, String id, String source) {
    return TestDocuments.write(
        fixture.getProcess(),
        TestDocuments.createIndexItem(INDEX, id, source.replace('\'', '"'), null));
  }

  @Test
  void refusedDocumentAddsNoFieldToThePendingGeneration() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 1}}");
    CompletableFuture<Task> rollover =
        fixture
            .getProcess()
            .getTasks()
            .startRollover(
                INDEX,
                parseJson("{\"mappings\": {\"properties\": {\"size\": {\"type\": \"keyword\"}}}}"),
                TIMEOUT);
    cluster.await(rollover);

    List<CompletableFuture<WriteResult>> writes =
        List.of(
            startWrite(fixture, "a", "{'size': 42}"),
            startWrite(fixture, "b", "{'size': 'XL', 'weight': 1}"),
            startWrite(fixture, "c", "{'other': 1}"));

    assertThat(writes)
        .map(cluster::await)
        .map(TestDocuments::getStatus)
        .containsExactly(200, 400, 200);
    fixture.finishTask(rollover);
    assertThat(getProperties(cluster).fieldNames()).toIterable().containsOnly("size", "other");
  }

  @Test
  void documentThatOnlyThePendingGenerationRefusesAddsNoFieldToTheActiveOne() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    String mappings = "{\"properties\": {\"details\": {\"type\": \"object\", \"dynamic\": %b}}}";
    GuaranteeFixture fixture =
        new GuaranteeFixture(
            cluster,
            "{'settings': {'number_of_shards': 1}, 'mappings': " + mappings.formatted(false) + "}");
    ObjectNode body = parseJson("{\"mappings\": " + mappings.formatted(true) + "}");
    cluster.await(fixture.getProcess().getTasks().startRollover(INDEX, body, TIMEOUT));
    ShardReplica replica =
        fixture.getProcess().getLocalShards().findReplica(fixture.findShard("a")).orElseThrow();
    cluster.getScheduler().runUntil(() -> replica.getStatus().rollover() != null);

    CompletableFuture<WriteResult> first = startWrite(fixture, "a", "{'details': {'size': 42}}");
    // The second write arrives while the metadata group stores the field of the first.
    cluster.runFor(Duration.ofMillis(1));
    CompletableFuture<WriteResult> second =
        startWrite(fixture, "b", "{'details': {'size': 'XL'}, 'weight': 1}");

    assertThat(List.of(first, second))
        .map(cluster::await)
        .map(TestDocuments::getStatus)
        .containsExactly(200, 400);
    IndexDefinition active = cluster.getState().indices().get(INDEX).definition();
    assertThat(active.generation()).isEqualTo(1);
    assertThat(getProperties(cluster).fieldNames()).toIterable().containsOnly("details");
    assertThat(active.version()).isEqualTo(1);

    fixture.saveDocuments("c", 1, "{'weight': 2.5}");
    assertThat(getProperties(cluster).path("weight").path("type").asText()).isEqualTo("float");
  }

  @Test
  void overlappingWritesWithNewFieldsDoNotPostponeTheStartOfARollover() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 1}}");
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      writes.add(startWrite(fixture, "d" + i, "{'f%d': 1}".formatted(i)));
      cluster.runFor(Duration.ofMillis(3));
      if (i == 20) {
        fixture.getProcess().getTasks().startRollover(INDEX, parseJson("{}"), TIMEOUT);
      }
    }

    ShardReplica replica =
        fixture.getProcess().getLocalShards().findReplica(fixture.findShard("a")).orElseThrow();
    assertThat(replica.getStatus().rollover()).isNotNull();
    assertThat(writes).map(cluster::await).map(TestDocuments::getStatus).containsOnly(200);
  }

  /** The writes start 2 ms apart, so some wait for their fields when the shard is to begin. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void onlySavedDocumentsAddFieldsAtTheStartOfARollover(int seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 1}}");
    ObjectNode body =
        parseJson("{\"mappings\": {\"properties\": {\"size\": {\"type\": \"long\"}}}}");
    cluster.await(fixture.getProcess().getTasks().startRollover(INDEX, body, TIMEOUT));
    Map<String, CompletableFuture<WriteResult>> writesByField = new TreeMap<>();
    for (int i = 0; i < 200; i++) {
      String field = "f" + i;
      writesByField.put(
          field, startWrite(fixture, field, "{'size': 'XL', '%s': 1}".formatted(field)));
      cluster.runFor(Duration.ofMillis(2));
    }

    writesByField.forEach(
        (field, write) ->
            assertThat(TestDocuments.getStatus(cluster.await(write)))
                .as(field)
                .isEqualTo(getProperties(cluster).has(field) ? 200 : 400));
    cluster.awaitState(state -> state.tasks().values().stream().allMatch(Task::isCompleted));
  }
}
