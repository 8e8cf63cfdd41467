import io.cedarline.client.feed.*;
import io.cedarline.client.http.*;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;

/** Reads one page with a timeout of 3 s for each attempt, and retries for 90 s. */
public class ReadSlowPage {
  public static void main(String[] arguments) {
    ApiClient client =
        new ApiClient(
            Arrays.stream(arguments).map(URI::create).toList(),
            ConnectionSettings.DEFAULT.withTimeout(Duration.ofSeconds(3)));
    FeedConsumer consumer =
        new FeedConsumer(client, RetryPolicy.withTimeout(Duration.ofSeconds(90)), "pricing");
    try {
      System.out.println("events " + consumer.readPage(null, ReadOptions.DEFAULT).events().size());
    } catch (Exception e) {
      System.out.println("failure " + e);
    }
  }
}
