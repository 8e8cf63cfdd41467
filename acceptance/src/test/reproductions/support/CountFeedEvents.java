import io.cedarline.client.CedarlineClient;
import io.cedarline.client.feed.*;
import java.net.URI;
import java.util.List;

/** Arguments: URL CONSUMER. Runs a FeedProcessor with the defaults, and prints each page's event count. */
public class CountFeedEvents {
  public static void main(String[] arguments) throws Exception {
    CedarlineClient client = CedarlineClient.create(List.of(URI.create(arguments[0])));
    new FeedProcessor(client.getConsumer(arguments[1]), ReadOptions.DEFAULT)
        .run(
            new FeedStore<RuntimeException>() {
              public String loadCursor() {
                return null;
              }

              public void storePage(FeedPage page) {
                System.out.println(page.events().size());
              }
            });
  }
}
