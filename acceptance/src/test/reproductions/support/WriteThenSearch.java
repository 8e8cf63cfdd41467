import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Refresh;
import io.cedarline.client.Write;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Arguments: URL TIMEOUT_SECONDS. Prints the result of a write with WAIT_FOR, and the hit count of a search for it. */
public class WriteThenSearch {
  public static void main(String[] arguments) throws Exception {
    var settings = CedarlineClient.DEFAULT_SETTINGS.withTimeout(Duration.ofSeconds(Long.parseLong(arguments[1])));
    CedarlineClient client = CedarlineClient.create(List.of(URI.create(arguments[0])), settings);
    System.out.println(client.write(Write.index("listings", "L1", "{\"price\":1500}"), Refresh.WAIT_FOR));
    System.out.println(client.search("listings", "{\"query\":{\"ids\":{\"values\":[\"L1\"]}}}").getHits().size());
  }
}
