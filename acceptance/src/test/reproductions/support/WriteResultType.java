import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import java.net.URI;
import java.util.List;

/** Sends one write to the URL args[0] and the index args[1], and prints the class of its result. */
public final class WriteResultType {
  public static void main(String[] args) throws Exception {
    CedarlineClient client = CedarlineClient.create(List.of(URI.create(args[0])));
    Write write = Write.index(args[1], "L1", "{\"price\": 10}");
    System.out.println(client.writeBulk(List.of(write)).get(0).getClass().getSimpleName());
    System.exit(0);
  }
}
