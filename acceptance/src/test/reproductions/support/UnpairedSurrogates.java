import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import java.net.URI;
import java.util.List;

/** Arguments: URL ID_LENGTH. Writes two documents whose ids are truncated titles, and prints the type of each result. */
public class UnpairedSurrogates {
  public static void main(String[] arguments) throws Exception {
    CedarlineClient client = CedarlineClient.create(List.of(URI.create(arguments[0])));
    for (String title : List.of("lamp\ud83d\udca1", "lamp\ud83e\ude94")) {
      String id = title.substring(0, Integer.parseInt(arguments[1]));
      try {
        Write write = Write.index("listings", id, "{\"title\":\"" + id + "\"}");
        System.out.println(client.writeBulk(List.of(write)).get(0).getClass().getSimpleName());
      } catch (IllegalArgumentException e) {
        System.out.println("Refused");
      }
    }
  }
}
