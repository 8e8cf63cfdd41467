package io.cedarline.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.json.Json;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.AppendResponseJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/** A blocking client for a queue on loopback. Thread-safe. */
final class QueueClient implements AutoCloseable {
  static final FeedId FEED = new FeedId(new UUID(1, 1), new UUID(2, 2));

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int port;

  QueueClient(int port) {
    this.port = port;
  }

  /** Returns a batch with one event for each sequence number. */
  static SinkBatch createBatch(HashRange range, long from, long to, int paddingBytes) {
    String padding = "x".repeat(paddingBytes);
    List<byte[]> events =
        LongStream.range(from, to)
            .mapToObj(
                sequence ->
                    "{\"range\":\"%s\",\n\"seq_no\":%d,\"padding\":\"%s\"}"
                        .formatted(range, sequence, padding)
                        .getBytes(UTF_8))
            .toList();
    return new SinkBatch(range, 0, from, to, events);
  }

  HttpResponse<byte[]> sendRequest(String method, String path, byte[] body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofByteArray(body))
            .build();
    return http.send(request, BodyHandlers.ofByteArray());
  }

  BatchResult appendBatch(String topic, FeedId feed, SinkBatch batch)
      throws IOException, InterruptedException {
    AppendRequest request = new AppendRequest(feed, List.of(batch));
    HttpResponse<byte[]> response =
        sendRequest("POST", "/topics/" + topic + "/append", AppendRequestJson.encode(request));
    assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(200);
    return AppendResponseJson.parse(response.body(), request).getFirst();
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = sendRequest("GET", path, new byte[0]);
    assertThat(response.statusCode()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  /** Returns the sequence numbers of the topic's events for {@code range}, in append order. */
  List<Long> readSequences(String topic, HashRange range) throws IOException, InterruptedException {
    List<Long> sequences = new ArrayList<>();
    long offset = 0;
    while (true) {
      JsonNode page = getJson("/topics/" + topic + "/events?limit=100000&offset=" + offset);
      if (page.get("events").isEmpty()) {
        return sequences;
      }
      page.get("events")
          .valueStream()
          .filter(event -> event.get("range").asText().equals(range.toString()))
          .forEach(event -> sequences.add(event.get("seq_no").asLong()));
      offset = page.get("next_offset").asLong();
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
