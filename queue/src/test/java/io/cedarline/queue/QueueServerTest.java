package io.cedarline.queue;

import static io.cedarline.queue.QueueClient.FEED;
import static io.cedarline.queue.QueueClient.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.index.Limits;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class QueueServerTest {
  @TempDir private Path directory;
  private QueueServer server;
  private QueueClient client;

  @BeforeEach
  void startQueue() throws IOException {
    server = QueueProcessMain.startQueue(directory);
    client = new QueueClient(server.getAddress().getPort());
  }

  @AfterEach
  void stopQueue() throws IOException {
    client.close();
    server.close();
  }

  private BatchResult appendEvents(long from, long to) throws Exception {
    return client.appendBatch("prices", FEED, createBatch(HashRange.ALL, from, to, 0));
  }

  @Test
  void pagesFollowAppendOrder() throws Exception {
    appendEvents(0, 5);
    JsonNode page = client.getJson("/topics/prices/events?offset=1&limit=3");
    assertThat(page.findValuesAsText("seq_no")).containsExactly("1", "2", "3");
    assertThat(page.get("next_offset").asLong()).isEqualTo(4);
    assertThat(client.getJson("/topics/prices").get("next_offset").asLong()).isEqualTo(5);
    JsonNode lastPage = client.getJson("/topics/prices/events?offset=5");
    assertThat(lastPage.get("events")).isEmpty();
    assertThat(lastPage.get("next_offset").asLong()).isEqualTo(5);
  }

  private String readRefusal(String path) throws Exception {
    HttpResponse<byte[]> response = client.sendRequest("GET", path, new byte[0]);
    assertThat(response.statusCode()).isEqualTo(409);
    return new String(response.body(), UTF_8);
  }

  /** Returns the request for the page after the one at {@code offset}. */
  private String readNextPath(long offset) throws Exception {
    JsonNode page = client.getJson("/topics/prices/events?offset=" + offset);
    return "/topics/prices/events?offset=%s&token=%s"
        .formatted(page.get("next_offset"), page.get("token").asText());
  }

  @Test
  void readBeyondTheEndIsRefusedWithoutWaiting() throws Exception {
    assertThat(readRefusal("/topics/prices/events?offset=1&wait=5m")).contains("beyond the end");
    appendEvents(0, 5);
    assertThat(readRefusal("/topics/prices/events?offset=6")).contains("beyond the end");
  }

  @Test
  void tokenOfLostEventsIsRefusedAfterTheRefill(@TempDir Path copy) throws Exception {
    appendEvents(0, 5);
    String pathBeforeCopy = readNextPath(0);
    Path topicCopy = Files.createDirectories(copy.resolve("topics/prices"));
    try (Stream<Path> files = Files.list(directory.resolve("topics/prices"))) {
      for (Path file : files.toList()) {
        Files.copy(file, topicCopy.resolve(file.getFileName()));
      }
    }
    appendEvents(5, 8);
    String pathInSameRun = readNextPath(5);
    stopQueue();
    startQueue();
    appendEvents(8, 10);
    assertThat(client.getJson(pathInSameRun).get("events")).hasSize(2);
    String pathInLaterRun = readNextPath(8);

    stopQueue();
    directory = copy;
    startQueue();
    appendEvents(5, 20);

    assertThat(client.getJson(pathBeforeCopy).get("events")).hasSize(15);
    assertThat(readRefusal(pathInSameRun)).contains("Read again from offset 5 ");
    assertThat(readRefusal(pathInLaterRun)).contains("Read again from offset 0 ");
  }

  @Test
  void repeatedBatchIsRefusedAfterARestart() throws Exception {
    appendEvents(0, 5);
    stopQueue();
    startQueue();
    assertThat(appendEvents(0, 5))
        .isEqualTo(
            new BatchResult(false, RangePositions.of(HashRange.ALL, 5), RangePositions.EMPTY));
    assertThat(client.readSequences("prices", HashRange.ALL)).hasSize(5);
  }

  @Test
  void doubledEventStaysVisible() throws Exception {
    List<byte[]> events = createBatch(HashRange.ALL, 0, 1, 0).events();
    client.appendBatch("prices", FEED, new SinkBatch(HashRange.ALL, 0, 0, 1, events));
    client.appendBatch("prices", FEED, new SinkBatch(HashRange.ALL, 0, 1, 2, events));
    assertThat(client.readSequences("prices", HashRange.ALL)).containsExactly(0L, 0L);
  }

  @Test
  void cursorsAreSeparatePerTopicAndConsumer() throws Exception {
    appendEvents(0, 5);
    SinkBatch batch = createBatch(HashRange.ALL, 0, 2, 0);
    FeedId recreated = new FeedId(FEED.indexUuid(), new UUID(9, 9));
    assertThat(client.appendBatch("prices", recreated, batch).accepted()).isTrue();
    assertThat(client.appendBatch("audit", FEED, batch).accepted()).isTrue();
  }

  @Test
  void competingPublishersDeliverEachEventOnce() throws Exception {
    Callable<Void> publisher =
        () -> {
          long position = 0;
          while (position < 300) {
            position = appendEvents(position, position + 3).cursor().findMinimum().orElseThrow();
          }
          return null;
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> result : threads.invokeAll(Collections.nCopies(6, publisher))) {
        result.get();
      }
    }
    assertThat(client.readSequences("prices", HashRange.ALL))
        .isEqualTo(LongStream.range(0, 300).boxed().toList());
  }

  @Test
  void longPollEndsWithTheFirstEventOfANewTopicOrWithItsTimeout() throws Exception {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<JsonNode> poll = thread.submit(() -> client.getJson("/topics/prices/events?wait=5m"));
      assertThat(client.getJson("/topics/prices/events?wait=300ms").get("events")).isEmpty();
      appendEvents(0, 0);
      appendEvents(0, 1);
      assertThat(poll.get().get("events")).hasSize(1);
    }
  }

  @Test
  void storesAnEventWithTwoImagesOfTheLargestDocument() throws Exception {
    SinkBatch batch = createBatch(HashRange.ALL, 0, 1, 2 * Limits.MAX_DOCUMENT_BYTES);
    assertThat(client.appendBatch("prices", FEED, batch).accepted()).isTrue();
    assertThat(client.readSequences("prices", HashRange.ALL)).containsExactly(0L);
  }

  @Test
  void refusesACursorWithTooManyRanges() throws Exception {
    List<SinkBatch> batches =
        HashRange.ALL.divide(5 * 1024).stream()
            .map(range -> new SinkBatch(range, 0, 0, range.end(), List.of()))
            .toList();
    for (int part = 0; part < 5; part++) {
      AppendRequest request =
          new AppendRequest(FEED, batches.subList(part * 1024, (part + 1) * 1024));
      HttpResponse<byte[]> response =
          client.sendRequest("POST", "/topics/prices/append", AppendRequestJson.encode(request));
      assertThat(response.statusCode()).isEqualTo(part < 4 ? 200 : 400);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET | /topics/prices/events?offset=-1 | '' | [offset]
          GET | /topics/prices/events?limit=0 | '' | [limit]
          GET | /topics/prices/events?wait=6m | '' | [wait]
          GET | /topics/prices/events?from=1 | '' | from
          GET | /topics/..%2Fother/events | '' | invalid topic name
          POST | /topics/.hidden/append | {} | invalid topic name
          POST | /topics/prices/append | {} | missing field [version]
          POST | /topics/prices/append | '' | body is required
          """)
  void invalidRequestGets400AndCreatesNothing(
      String method, String path, String body, String expectedMessage) throws Exception {
    HttpResponse<byte[]> response = client.sendRequest(method, path, body.getBytes(UTF_8));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(new String(response.body(), UTF_8)).contains(expectedMessage);
    assertThat(directory.resolve("topics")).isEmptyDirectory();
  }

  @Test
  void storesTopicsInAPrivateDirectory() throws IOException {
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("topics"))))
        .isEqualTo("rwx------");
  }

  @Test
  void longPollEndsWhenItsClientClosesTheConnection() throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      socket.setSoTimeout(60_000);
      socket
          .getOutputStream()
          .write(
              "GET /topics/idle/events?wait=5m HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();

      assertThat(socket.getInputStream().readAllBytes()).asString().doesNotContain("next_offset");
    }
  }
}
