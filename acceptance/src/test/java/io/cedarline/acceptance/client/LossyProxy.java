package io.cedarline.acceptance.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cedarline.acceptance.fixture.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Applies one fault to each of the first requests, and forwards the rest to a node. It listens on
 * several ports, because the Java client resends only to another address. Thread-safe.
 */
final class LossyProxy implements AutoCloseable {
  enum Fault {
    NONE,
    /** Forwards the request, and closes the connection in place of the response. */
    LOSE_RESPONSE,
    /** Forwards the request, and answers with status 503 in place of the response. */
    REPLACE_RESPONSE,
    /** Answers a bulk of two items with status 429 for each, without forwarding it. */
    REJECT_ITEMS,
    /** Answers with status 429, without forwarding the request. */
    REJECT_REQUEST
  }

  private static final int PORT_COUNT = 3;
  private static final String REJECTION =
      """
      {"_index": "any", "status": 429, "error": {"type": "rejected_execution_exception", "reason": "overload"}}\
      """;

  private final URI nodeUrl;
  private final Queue<Fault> faults;
  private final PortBlock ports = PortBlock.reserve();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();

  LossyProxy(URI nodeUrl, List<Fault> faults) throws IOException {
    this.nodeUrl = nodeUrl;
    this.faults = new ConcurrentLinkedQueue<>(faults);
    for (int i = 0; i < PORT_COUNT; i++) {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort() + i),
              0,
              "/",
              this::handleRequest);
      server.start();
      servers.add(server);
    }
  }

  List<URI> getUrls() {
    return servers.stream()
        .map(server -> URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
        .toList();
  }

  /** Returns the {@code Idempotency-Key} headers of all requests so far. */
  List<String> getKeys() {
    return List.copyOf(keys);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> requestKeys =
          exchange.getRequestHeaders().getOrDefault("Idempotency-Key", List.of());
      keys.addAll(requestKeys);
      byte[] body = exchange.getRequestBody().readAllBytes();
      HttpRequest.Builder request =
          HttpRequest.newBuilder(nodeUrl.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
              .header("Content-Type", exchange.getRequestHeaders().getFirst("Content-Type"));
      requestKeys.forEach(key -> request.header("Idempotency-Key", key));
      switch (faults.isEmpty() ? Fault.NONE : faults.remove()) {
        case NONE -> {
          HttpResponse<String> response = forwardRequest(request);
          sendResponse(exchange, response.statusCode(), response.body());
        }
        case LOSE_RESPONSE -> forwardRequest(request);
        case REPLACE_RESPONSE -> {
          forwardRequest(request);
          sendResponse(exchange, 503, "{}");
        }
        case REJECT_ITEMS ->
            sendResponse(
                exchange,
                200,
                """
                {"took": 1, "errors": true, "items": [{"index": %1$s}, {"index": %1$s}]}\
                """
                    .formatted(REJECTION));
        case REJECT_REQUEST -> sendResponse(exchange, 429, REJECTION);
      }
    }
  }

  private HttpResponse<String> forwardRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private static void sendResponse(HttpExchange exchange, int status, String json)
      throws IOException {
    byte[] body = json.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() throws IOException {
    servers.forEach(server -> server.stop(0));
    client.close();
    ports.close();
  }
}
