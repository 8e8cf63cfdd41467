package io.cedarline.acceptance.load;

import static io.cedarline.acceptance.load.LoadFixture.assertExit;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FaultProxy;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadTypesIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  @TempDir Path directory;

  private final String index = LoadFixture.createName();
  private LoadFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new LoadFixture(cluster, directory);
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  private Path writeModels(String firstColumn) throws IOException {
    StringBuilder content = new StringBuilder(firstColumn + ",model\n");
    for (int i = 0; i < 15; i++) {
      content.append("m").append(i).append(",1.10\n");
    }
    return writeFile("models.csv", content.toString());
  }

  private int countHits(String query) throws IOException {
    fixture.sendRequest("POST", "/" + index + "/_refresh", "");
    return fixture
        .sendRequest("POST", "/" + index + "/_count", "{'query': " + query + "}")
        .get("count")
        .asInt();
  }

  private void loadWithProposal(Path file) throws IOException {
    int documentCount = countHits("{'match_all': {}}");
    Result refusal = fixture.runLoad(file, index);
    assertExit(refusal, 1, "No row was written");
    assertThat(countHits("{'match_all': {}}")).isEqualTo(documentCount);
    Path proposal = writeFile("mappings.json", refusal.output().lines().toList().getLast());
    assertExit(fixture.runLoad(file, index, "--mappings=" + proposal), 0, "written");
  }

  @Test
  void aWholeFirstValueDoesNotSelectTheTemplateOfAFieldWithFractions() throws Exception {
    fixture.createIndex(
        index,
"""
{'dynamic_templates': [
  {'a': {'match': 'a*', 'match_mapping_type': 'double', 'mapping': {'type': 'scaled_float', 'scaling_factor': 100}}},
  {'b': {'match': 'b*', 'match_mapping_type': 'long', 'mapping': {'type': 'integer'}}},
  {'c': {'match': 'c*', 'mapping': {'type': '{dynamic_type}'}}}]}
""");
    loadWithProposal(writeFile("a.csv", "_id,a,b,c\n1,20.00,20,20\n1,19.99,0.5,0.5\n"));
    loadWithProposal(
        writeFile("a.ndjson", "{\"_id\":\"2\",\"a2\":20}\n{\"_id\":\"2\",\"a2\":19.99}\n"));
    assertThat(
            fixture
                .sendRequest("GET", "/" + index + "/_mapping", "")
                .findPath("properties")
                .findValuesAsText("type"))
        .containsExactly("scaled_float", "scaled_float", "double", "double");
    assertThat(countHits("{'term': {'b': 0.5}}")).isOne();
    assertThat(countHits("{'term': {'a2': 19.99}}")).isOne();
  }

  @Test
  void proposesAFieldWithFractionsAndItsCopyTargetInANestedObject() throws Exception {
    fixture.createIndex(
        index,
"""
{'properties': {'offers': {'type': 'nested'}},
 'dynamic_templates': [{'prices': {'match': 'price', 'mapping': {'copy_to': 'offers.amounts'}}}]}
""");
    loadWithProposal(writeFile("a.ndjson", "{\"offers\":[{\"price\":20},{\"price\":19.99}]}\n"));
    assertThat(
            fixture
                .sendRequest("GET", "/" + index + "/_mapping", "")
                .findPath("offers")
                .findValuesAsText("type"))
        .containsExactlyInAnyOrder("nested", "double", "double");
    assertThat(countHits("{'match_all': {}}")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"_id", "title"})
  void stopsBeforeResumingAfterARollover(String firstColumn) throws Exception {
    fixture.createIndex(index, "{}");
    Path file = writeModels(firstColumn);
    assertExit(
        fixture.runLoadWithFault(file, index, 1, fixture.createInterruption(true)), 1, "resume");
    fixture.rollOver(index, "model", "keyword");
    assertExit(fixture.runLoad(file, index), 1, "have changed", "--restart");
    assertThat(countHits("{'match_all': {}}")).isEqualTo(10);
    assertExit(fixture.runLoad(file, index, "--restart"), 0, "15 written");
    assertThat(countHits("{'match_all': {}}")).isEqualTo(15);
    assertThat(countHits("{'term': {'model': '1.10'}}")).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"model", "other"})
  void stopsAfterTheBatchDuringWhichOneOfItsColumnsIsMapped(String field) throws Exception {
    fixture.createIndex(index, "{'dynamic': false}");
    String mappings = "{'properties': {'" + field + "': {'type': 'keyword'}}}";
    Result result =
        fixture.runLoadWithFault(
            writeModels("_id"),
            index,
            1,
            exchange -> {
              fixture.sendRequest("PUT", "/" + index + "/_mapping", mappings);
              FaultProxy.forwardExchange(cluster, exchange);
            });
    boolean isColumn = field.equals("model");
    assertExit(result, isColumn ? 1 : 0, isColumn ? "have changed for [model]" : "15 written");
    assertThat(countHits("{'match_all': {}}")).isEqualTo(isColumn ? 10 : 15);
  }

  @Test
  void anInferredIntegerRefusesAFractionAndShowsItsMarker() throws Exception {
    fixture.createIndex(index, "{'properties': {'explicit': {'type': 'long'}}}");
    assertExit(fixture.runLoad(writeFile("a.csv", "_id,loaded\n1,20\n"), index), 0, "1 written");
    fixture.sendRequest("PUT", "/" + index + "/_doc/2", "{'dynamic': 20, 'explicit': 19.99}");
    for (String field : new String[] {"loaded", "dynamic"}) {
      ApiResponse response =
          cluster.getClient().send("PUT", "/" + index + "/_doc/3", "{\"" + field + "\": 19.99}");
      assertThat(response.status()).isEqualTo(400);
      assertThat(response.parseError().path("reason").asText()).contains(field, "_rollover");
      assertThat(fixture.sendRequest("GET", "/" + index + "/_mapping", "").findPath(field))
          .hasToString("{\"type\":\"long\",\"meta\":{\"_inferred\":\"true\"}}");
    }
  }
}
