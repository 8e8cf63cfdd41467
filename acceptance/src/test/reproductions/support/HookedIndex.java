import io.cedarline.client.opensearch.IdempotentTransport;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.opensearch.client.transport.httpclient5.ResponseException;

/** Arguments: URL URL. Makes one index call through the hook, and prints the status that the caller sees. */
public class HookedIndex {
  public static void main(String[] arguments) throws Exception {
    var builder = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(arguments[0]), HttpHost.create(arguments[1]));
    try (var transport = new IdempotentTransport(builder.build())) {
      new OpenSearchClient(transport).index(request -> request.index("listings").id("java").document(Map.of("price", 1500)));
      System.out.println(201);
    } catch (ResponseException e) {
      System.out.println(e.status());
    } catch (OpenSearchException e) {
      System.out.println(e.status());
    }
  }
}
