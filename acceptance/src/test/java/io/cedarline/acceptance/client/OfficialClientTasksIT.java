package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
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
    }
  }
}
