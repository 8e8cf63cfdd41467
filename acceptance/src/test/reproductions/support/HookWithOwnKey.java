import io.cedarline.client.IdempotencyKeys;
import io.cedarline.client.opensearch.IdempotentTransport;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch.generic.Requests;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Arguments: URL IS_CONTROL. Sends each of two edits twice, with one key for each edit. */
public class HookWithOwnKey {
  private static final String KEY_HEADER = "Idempotency-Key";

  public static void main(String[] arguments) throws Exception {
    HttpHost host = HttpHost.create(arguments[0]);
    boolean isControl = Boolean.parseBoolean(arguments[1]);
    for (String id : List.of("generic-request", "default-headers")) {
      String key = IdempotencyKeys.generateKey();
      var builder = ApacheHttpClient5TransportBuilder.builder(host);
      if (id.equals("default-headers")) {
        builder.setDefaultHeaders(new Header[] {new BasicHeader(KEY_HEADER, key)});
      }
      try (var transport = new IdempotentTransport(builder.build())) {
        OpenSearchClient client = new OpenSearchClient(transport);
        if (isControl) {
          client = client.withTransportOptions(transport.options().with(options -> options.addHeader(KEY_HEADER, key)));
        }
        for (int attempt = 0; attempt < 2; attempt++) {
          if (id.equals("default-headers")) {
            client.index(request -> request.index("listings").id(id).document(Map.of("price", 1500)));
          } else {
            var request = Requests.builder().method("PUT").endpoint("/listings/_doc/" + id)
                .headers(List.of(Map.entry(KEY_HEADER, key))).json("{\"price\":1500}").build();
            client.generic().execute(request).close();
          }
        }
      }
    }
  }
}
