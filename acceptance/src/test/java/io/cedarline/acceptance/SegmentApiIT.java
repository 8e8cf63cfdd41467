package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertError;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SegmentApiIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static JsonNode send(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body).requireSuccess();
  }

  @Test
  void mergesEveryReplicaAndReportsIt() throws Exception {
    cluster.createIndex("merged", "{\"settings\":{\"number_of_shards\":2}}");
    for (int batch = 0; batch < 3; batch++) {
      StringBuilder bulk = new StringBuilder();
      // Each batch replaces one document of the previous one.
      for (int id = 39 * batch; id < 39 * batch + 40; id++) {
        bulk.append("{\"index\":{\"_id\":\"%d\"}}\n{\"price\":%d}\n".formatted(id, batch));
      }
      send("POST", "/merged/_bulk?refresh=true", bulk.toString());
    }
    JsonNode before = send("GET", "/merged/_stats", null);
    assertThat(before.at("/_all/total/segments/count").asInt()).isGreaterThan(6);

    assertFields(
        send("POST", "/merged/_forcemerge?only_expunge_deletes=true", null).get("_shards"),
        "{\"successful\":6}");
    assertFields(
        send("GET", "/_stats/docs", null).at("/indices/merged/primaries"),
        "{\"docs\":{\"count\":118,\"deleted\":0}}");

    send("POST", "/merged/_forcemerge?max_num_segments=1", null);
    assertFields(
        send("GET", "/_all/_stats/_all", null).at("/_all/total"),
        "{\"docs\":{\"count\":354,\"deleted\":0},\"segments\":{\"count\":6},\"merges\":{\"current\":0}}");
    assertFields(send("GET", "/merged/_count", null), "{\"count\":118}");
    assertFields(send("POST", "/_forcemerge", null).get("_shards"), "{\"successful\":6}");
  }

  @Test
  void refusesUnsupportedMetricsAndGoals() throws IOException {
    ApiClient client = cluster.getClient();
    assertError(client.get("/_stats/translog"), 400, "illegal_argument_exception");
    assertError(client.get("/absent/_stats"), 404, "index_not_found_exception");
    assertError(
        client.send("POST", "/_forcemerge?max_num_segments=0", null),
        400,
        "illegal_argument_exception");
  }
}
