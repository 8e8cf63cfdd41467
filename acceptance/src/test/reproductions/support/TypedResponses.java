import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Arguments: URL TASK_ID IS_CONTROL. Prints each call that throws. */
public class TypedResponses {
  public static void main(String[] arguments) throws Exception {
    try (var transport = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(arguments[0])).build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      Map<String, Callable<?>> calls = Boolean.parseBoolean(arguments[2])
          ? Map.of("cluster().health", () -> client.cluster().health(), "count", () -> client.count())
          : Map.of("tasks().list", () -> client.tasks().list(),
              "tasks().get", () -> client.tasks().get(request -> request.taskId(arguments[1])));
      for (var call : calls.entrySet()) {
        try {
          call.getValue().call();
        } catch (RuntimeException e) {
          System.out.println(call.getKey() + ": " + e.getMessage());
        }
      }
    }
  }
}
