import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import java.net.URI;
import java.util.List;

/** Arguments: URL ALIAS INDEX. Sends one bulk that writes L42 through ALIAS, and then to INDEX. */
public class WriteThroughAliasAndIndex {
  public static void main(String[] arguments) throws Exception {
    CedarlineClient client = CedarlineClient.create(List.of(URI.create(arguments[0])));
    List<Write> writes =
        List.of(
            Write.index(arguments[1], "L42", "{\"step\":1}"),
            Write.index(arguments[2], "L42", "{\"step\":2}"));
    for (WriteResult result : client.writeBulk(writes)) {
      System.out.println(result.getClass().getSimpleName());
    }
  }
}
