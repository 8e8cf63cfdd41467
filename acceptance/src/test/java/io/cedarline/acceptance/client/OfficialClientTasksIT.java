package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.Script;
import org.opensearch.client.opensearch.tasks.OpenSearchTasksClient;
import org.opensearch.client.opensearch.tasks.TaskInfo;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

class OfficialClientTasksIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  @Test
  void theJavaClientParsesTasks() throws Exception {
    cluster.createIndex("listings", "{\"settings\": {\"number_of_replicas\": 0}}");
    String taskId =
        cluster
            .getClient()
            .send("POST", "/listings/_repair", null)
            .requireSuccess()
            .get("task")
            .asText();
    try (OpenSearchTransport transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getNode(0).getUrl()))
            .setMapper(new JacksonJsonpMapper())
            .build()) {
      OpenSearchTasksClient tasks = new OpenSearchTasksClient(transport);
      assertThat(tasks.get(request -> request.taskId(taskId)).task().action()).isEqualTo("repair");
      assertThat(tasks.list().tasks().groupedByNone())
          .map(TaskInfo::id)
          .containsExactly(Long.valueOf(taskId));
      assertByQueryCallsWork(new OpenSearchClient(transport));
    }
  }

  private static void assertByQueryCallsWork(OpenSearchClient client) throws IOException {
    cluster
        .getClient()
        .send("POST", "/listings/_bulk", "{\"index\":{}}\n{\"likes\":1}\n".repeat(3))
        .requireSuccess();
    Script script =
        Script.of(builder -> builder.inline(inline -> inline.source("ctx._source.likes += 1")));
    assertThat(client.updateByQuery(request -> request.index("listings").script(script)).updated())
        .isEqualTo(3);

    String taskId =
        client
            .updateByQuery(
                request ->
                    request
                        .index("listings")
                        .script(script)
                        .scrollSize(1)
                        .requestsPerSecond(0.001f)
                        .waitForCompletion(false))
            .task();
    assertThat(taskId).matches("cedarline:[1-9][0-9]*");
    String number = taskId.substring(taskId.indexOf(':') + 1);
    var description = client.tasks().get(request -> request.taskId(number)).task();
    assertThat(description.node() + ":" + description.id()).isEqualTo(taskId);
    assertThat(
            client
                .updateByQueryRethrottle(
                    request -> request.taskId(taskId).requestsPerSecond(0.002f))
                .nodes())
        .hasSize(1);
    assertThat(
            client
                .tasks()
                .cancel(request -> request.taskId(taskId).waitForCompletion(true))
                .nodes())
        .hasSize(1);
    assertThat(client.tasks().get(request -> request.taskId(taskId)).response().updated())
        .isLessThan(3);
    assertThat(client.tasks().list().tasks().groupedByNone()).hasSize(3);

    assertThat(
            client
                .deleteByQuery(
                    request -> request.index("listings").query(query -> query.matchAll(all -> all)))
                .deleted())
        .isEqualTo(3);
  }
}
