package io.cedarline.feed.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.json.Json;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.AppendResponseJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkCursor;
import io.cedarline.feed.SinkCipher;
import io.cedarline.feed.SinkConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpSinkClientTest {
  private static final AppendRequest REQUEST =
      new AppendRequest(
          new FeedId(new UUID(1, 1), new UUID(2, 2)),
          List.of(new SinkBatch(HashRange.ALL, 0, 0, 3, List.of("{}".getBytes(UTF_8)))));

  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private List<BatchResult> appendTo(HttpHandler handler) {
    return appendTo(handler, Duration.ofSeconds(50));
  }

  private List<BatchResult> appendTo(HttpHandler handler, Duration timeout) {
    server.createContext("/topics/prices/append", handler);
    SinkConfig sink =
        SinkConfig.parse("http://127.0.0.1:" + server.getAddress().getPort(), "prices");
    try (HttpSinkClient client =
        new HttpSinkClient(
            HttpClient.newHttpClient().sslContext(), new SinkCipher(null), timeout)) {
      return client.append(sink, REQUEST).join();
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 500})
  void keepsTheCredentialsOutOfAnErrorThatQuotesThem(int status) {
    server.createContext(
        "/topics/prices/append",
        exchange -> {
          String reason = "bad header " + exchange.getRequestHeaders().getFirst("Authorization");
          sendResponse(exchange, status, Json.toBytes(Map.of("error", Map.of("reason", reason))));
        });
    SinkConfig sink =
        new SinkConfig(
            "http://127.0.0.1:" + server.getAddress().getPort(), "prices", "Bearer s3cret");
    try (HttpSinkClient client =
        new HttpSinkClient(HttpClient.newHttpClient().sslContext(), new SinkCipher(null))) {
      assertThatThrownBy(() -> client.append(sink, REQUEST).join())
          .hasMessageContaining(
              status == 401 ? "credentials are missing, wrong" : "bad header Bearer [redacted]")
          .hasMessageNotContaining("s3cret");
    }
    assertThat(sink.toString()).doesNotContain("s3cret");
  }

  @Test
  void exchangesBatchesForResults() {
    HttpHandler sink =
        exchange -> {
          AppendRequest request = AppendRequestJson.parse(exchange.getRequestBody().readAllBytes());
          BatchResult result =
              SinkCursor.compare(RangePositions.EMPTY, request.batches().getFirst());
          sendResponse(exchange, 200, AppendResponseJson.encode(List.of(result)));
        };
    assertThat(appendTo(sink))
        .containsExactly(new BatchResult(true, RangePositions.of(HashRange.ALL, 3)));
  }

  @Test
  void doesNotFollowARedirect() {
    AtomicInteger redirectedCount = new AtomicInteger();
    server.createContext("/other", _ -> redirectedCount.incrementAndGet());
    HttpHandler sink =
        exchange -> {
          exchange.getResponseHeaders().add("Location", "/other");
          sendResponse(exchange, 307, "private page".getBytes(UTF_8));
        };
    assertThatThrownBy(() -> appendTo(sink)).hasMessageEndingWith("status 307");
    assertThat(redirectedCount).hasValue(0);
  }

  @Test
  void successWithoutResultsIsNotAnAcknowledgement() {
    assertThatThrownBy(() -> appendTo(e -> sendResponse(e, 200, "{\"version\":1}".getBytes(UTF_8))))
        .hasMessageContaining("[results] must be an array");
  }

  @Test
  void reportsTheSinksReasonOnOneLine() {
    byte[] body = "{\"error\":{\"reason\":\"disk\\nfull\"}}".getBytes(UTF_8);
    assertThatThrownBy(() -> appendTo(exchange -> sendResponse(exchange, 503, body)))
        .hasMessageEndingWith("status 503: disk full");
  }

  @Test
  void refusesAnOversizedResponse() {
    assertThatThrownBy(() -> appendTo(exchange -> sendResponse(exchange, 200, new byte[2 << 20])))
        .hasMessageContaining("exceeds capacity");
  }

  @Test
  void timeoutCoversAStalledResponseBody() {
    HttpHandler sink =
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
        };
    assertThatThrownBy(() -> appendTo(sink, Duration.ofMillis(500)))
        .hasMessageContaining("no response within 500 ms");
  }
}
