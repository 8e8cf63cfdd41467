package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.document.WriteItem;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.state.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
      for (int j = 0; j < 6; j++) {
        String source = "{\"%s\": %s}".formatted(field, random.nextBoolean() ? "2.5" : "3");
        items.add(TestDocuments.createIndexItem(INDEX, field + "-" + j, source, null));
      }
      assertThat(cluster.await(TestDocuments.writeBulk(fixture.getProcess(), items, null)))
          .map(TestDocuments::getStatus)
          .containsOnly(200);
      typesByField.put(field, getProperties(cluster).path(field).path("type").asText());
      cluster.runFor(Duration.ofMillis(10L * i));
    }
    fixture.finishTask(rollover);

    JsonNode properties = getProperties(cluster);
    assertThat(typesByField.values()).containsOnly("long", "float");
    typesByField.forEach(
        (field, type) ->
            assertThat(properties.path(field).path("type").asText()).as(field).isEqualTo(type));
  }
}
