package io.cedarline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** A loopback server that answers from a script, and repeats the script's last response. */
final class ScriptedNode implements AutoCloseable {
  record Response(int status, String body, Duration delayPerByte) {
    Response(int status, String body) {
      this(status, body, Duration.ZERO);
    }
  }

  /** Closes the connection after it has read the request. */
  static final Response DISCONNECT = new Response(0, "");

  /** Sends the headers, and never the body. */
  static final Response STALL = new Response(200, "");

  final List<String> bodies = new CopyOnWriteArrayList<>();
  final List<String> authorizations = new CopyOnWriteArrayList<>();
  private final Queue<Response> script;
  private final HttpServer server;

  ScriptedNode(Response... responses) throws IOException {
    script = new ConcurrentLinkedQueue<>(List.of(responses));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
    Response response = script.size() > 1 ? script.remove() : script.element();
    if (response.equals(STALL)) {
      exchange.sendResponseHeaders(200, 100);
      exchange.getResponseBody().flush();
      return;
    }
    if (!response.equals(DISCONNECT)) {
      exchange.sendResponseHeaders(response.status(), 0);
      writeBody(response, exchange.getResponseBody());
    }
    exchange.close();
  }

  private static void writeBody(Response response, OutputStream output) throws IOException {
    byte[] body = response.body().getBytes(UTF_8);
    if (response.delayPerByte().isZero()) {
      output.write(body);
      return;
    }
    for (byte value : body) {
      output.write(value);
      output.flush();
      LockSupport.parkNanos(response.delayPerByte().toNanos());
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
