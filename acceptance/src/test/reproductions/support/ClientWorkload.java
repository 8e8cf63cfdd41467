import io.cedarline.client.*;
import io.cedarline.client.feed.*;
import io.cedarline.client.http.*;
import java.net.URI;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** Arguments: URLS STOP_FILE [CA_FILE API_KEY]. Prints each write result, and each event that three FeedProcessor slices store. */
public class ClientWorkload {
  public static void main(String[] arguments) throws Exception {
    ConnectionSettings settings = CedarlineClient.DEFAULT_SETTINGS.withTimeout(Duration.ofSeconds(3));
    if (arguments.length > 2) {
      settings = settings.withTrustedCertificates(Path.of(arguments[2])).withCredentials(Credentials.ofApiKey(arguments[3]));
    }
    CedarlineClient client = CedarlineClient.create(Arrays.stream(arguments[0].split(",")).map(URI::create).toList(), settings);
    for (int i = 0; i < 3; i++) {
      int sliceId = i;
      new Thread(() -> processSlice(client, sliceId)).start();
    }
    List<Thread> writers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      int writerId = i;
      CedarlineClient writer = client.withRetryPolicy(RetryPolicy.withTimeout(Duration.ofSeconds(i % 2 == 0 ? 1 : 30)));
      writers.add(Thread.ofPlatform().start(() -> sendWrites(writer, writerId, Path.of(arguments[1]))));
    }
    for (Thread writer : writers) {
      writer.join();
    }
    System.out.println("DONE");
  }

  static void sendWrites(CedarlineClient client, int writerId, Path stopFile) {
    Random random = new Random();
    for (int bulkNumber = 0; !Files.exists(stopFile); bulkNumber++) {
      List<Write> writes = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        String id = "L" + (random.nextInt(4) + bulkNumber % 40);
        String source = "{\"" + (random.nextInt(300) == 0 ? "f" + random.nextInt(400) : "price") + "\":" + bulkNumber + "}";
        writes.add(switch (random.nextInt(6)) {
          case 0 -> Write.delete("listings", id);
          case 1 -> Write.create("listings", id, source);
          case 2 -> Write.update("listings", id, source);
          case 3 -> Write.upsert("listings", id, source);
          case 4 -> Write.create("listings", source);
          default -> Write.index("listings", id, source);
        });
      }
      try {
        List<WriteResult> results = client.writeBulk(writes);
        for (int i = 0; i < writes.size(); i++) {
          WriteResult result = results.get(i);
          String detail = result instanceof WriteResult.Saved saved ? saved.eventId()
              : result instanceof WriteResult.Failure failure ? failure.error().status() + "/" + failure.error().type() : "-";
          System.out.println("WRITE %s %s %s %d-%d %d".formatted(writes.get(i).getKey(), result.getClass().getSimpleName(), detail, writerId, bulkNumber, i));
        }
        Thread.sleep(100);
      } catch (Exception e) {
        System.out.println("ERROR writeBulk " + e);
      }
    }
  }

  static void processSlice(CedarlineClient client, int sliceId) {
    FeedStore<RuntimeException> store = new FeedStore<>() {
      String cursor;

      public String loadCursor() {
        return cursor;
      }

      public void storePage(FeedPage page) {
        page.events().forEach(event -> System.out.println("EVENT " + new String(event.json())));
        cursor = page.endCursor();
      }
    };
    for (int i = 0; i < 50; i++) {
      try {
        new FeedProcessor(client.getConsumer("processor"), ReadOptions.DEFAULT.withSlice(sliceId, 3).withMaxEventCount(97)).run(store);
      } catch (Exception e) {
        System.out.println("ERROR FeedProcessor " + e);
      }
    }
  }
}
