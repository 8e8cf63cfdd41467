package io.cedarline.http;

import static io.cedarline.http.Method.GET;
import static io.cedarline.http.Method.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.security.Role;
import io.cedarline.http.RawClient.Reply;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final String JSON = "application/json";

  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger overloadCount = new AtomicInteger();
  private final CompletableFuture<RestResponse> delayedResponse = new CompletableFuture<>();
  private final AtomicReference<RestRequest> lastRequest = new AtomicReference<>();
  private final Router router = new Router();
  private HttpServer server;
  private RawClient client;

  @BeforeEach
  void addRoutes() throws IOException {
    addRoute(
        Route.of(Role.READ, GET).at("/{index}/_doc/{id}").withParameters("q"),
        request ->
            RestResponse.ofText(
                    200,
                    request.getPathParameter("id") + request.getParameters().getString("q", ""))
                .toFuture());
    addRoute(
        Route.of(Role.READ, POST)
            .at("/_echo")
            .withBody()
            .withOverloadListener(_ -> overloadCount.incrementAndGet()),
        request -> RestResponse.ofJsonBytes(200, request.getBody()).toFuture());
    addRoute(Route.of(Role.READ, POST).at("/_delayed").withBody(), _ -> delayedResponse);
    addRoute(
        Route.of(Role.ADMIN, POST).at("/_change"), _ -> RestResponse.ofAcknowledged().toFuture());
    addRoute(
        Route.of(Role.MONITOR, GET).at("/_status"), _ -> RestResponse.ofAcknowledged().toFuture());
    addRoute(
        Route.of(Role.MONITOR, GET).at("/_wait"),
        request -> request.failWhenClientGone(new CompletableFuture<>()));
    addRoute(Route.of(Role.READ, GET).at("/_block"), _ -> delayedResponse.join().toFuture());
    addRoute(
        Route.of(Role.READ, GET).at("/_large"),
        _ -> RestResponse.ofJson(200, Map.of("a", "x".repeat(16 << 20))).toFuture());
    addRoute(
        Route.of(Role.READ, GET, POST).at("/_bug"),
        _ -> {
          throw new IllegalStateException("bug");
        });
    startServer(Duration.ofMinutes(5));
  }

  private void addRoute(Route.Builder route, RestHandler handler) {
    router.add(
        route.handledBy(
            request -> {
              lastRequest.set(request);
              callCount.incrementAndGet();
              return handler.handle(request);
            }));
  }

  private void startServer(Duration stallTimeout) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new HttpServer(
            new HttpServerConfig(
                address, null, false, 2, MAX_BODY_BYTES, 2 << 20, 16, stallTimeout),
            router);
    client = new RawClient(server.getAddress());
  }

  @AfterEach
  void stopServer() throws Exception {
    client.close();
    waitUntil(() -> server.getInFlightBytes() == 0);
    server.close();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private static byte[] compress(byte[] bytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }

  @Test
  void selfClientAloneReachesItsRouter() throws IOException {
    Router ownRouter = new Router();
    ownRouter.add(
        Route.of(Role.READ, POST)
            .at("/_own")
            .withBody()
            .handledBy(request -> RestResponse.ofJsonBytes(201, request.getBody()).toFuture()));
    SelfClient.Request request =
        new SelfClient.Request(POST, "/_own", Map.of(), "{}".getBytes(UTF_8));
    SelfClient self = server.connectSelf(ownRouter);

    assertThat(self.sendRequest(request).join()).isEqualTo(201);
    assertThat(self.sendRequest(request).join()).isEqualTo(201);
    assertThat(client.exchange("POST /_own").getText()).contains("no handler found");

    self.close();
    assertThatThrownBy(self.sendRequest(request)::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void selfClientClosesOtherConnectionsToItsListener() throws IOException {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel other = SocketChannel.open(listener.getLocalAddress());
        SocketChannel own = SocketChannel.open(listener.getLocalAddress());
        SocketChannel accepted = SelfClient.acceptPeer(listener, own)) {
      assertThat(accepted.getRemoteAddress()).isEqualTo(own.getLocalAddress());
      assertThat(other.read(ByteBuffer.allocate(1))).isEqualTo(-1);
    }
  }

  @Test
  void decodesPathSegmentsAndQueryValues() throws IOException {
    assertThat(client.exchange("GET /i/_doc/a%2Fb+%C3%A9é?q=x+y%26").getText())
        .isEqualTo("a/b+ééx y&");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET /i/_doc/1?routing=a    | Accept: */*                     | 400 | [routing]
          GET /i/_doc/1?pretty=maybe | Accept: */*                     | 400 | [pretty]
          GET /i/_doc/1?q=a&q=b      | Accept: */*                     | 400 | more than one value
          GET /i/_doc/%zz            | Accept: */*                     | 400 | percent-encoding
          GET /i/_doc/%ff            | Accept: */*                     | 400 | UTF-8
          GET /_unknown/_doc/1       | Accept: */*                     | 400 | no handler found
          PUT /_echo                 | Accept: */*                     | 405 | allowed: [POST]
          POST /_echo                | Content-Encoding: br            | 415 | [br]
          POST /_echo                | Origin: http://shop.example     | 403 | shop.example
          POST /_echo                | Origin: null                    | 403 | origin [null]
          GET /i/_doc/1              | Host: rebound.example:9200      | 403 | rebound.example
          GET /i/_doc/1              | Sec-Fetch-Site: cross-site      | 403 | cross-site
          """)
  void refusesBeforeTheHandlerRuns(String request, String header, int status, String reason)
      throws IOException {
    Reply reply = client.exchange(request, header);
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.getText()).contains(reason, "\"root_cause\"", "\"status\":" + status);
    assertThat(callCount).hasValue(0);
    assertThat(client.exchange("GET /i/_doc/1").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"localhost:9200", "127.0.0.1:9200", "[::1]:9200", "localhost"})
  void acceptsItsOwnOrigin(String host) throws IOException {
    assertThat(client.exchange("POST /_echo", "Host: " + host, "Origin: http://" + host).status())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "/_echo, text/plain, 406",
    "/_echo, application/x-www-form-urlencoded, 406",
    "/_echo, application/json; charset=latin1, 406",
    "/_echo, Application/JSON; charset=utf-8, 200",
    "/_echo, application/x-ndjson, 200",
    "/_bug, application/json, 400"
  })
  void checksTheContentType(String uri, String contentType, int status) throws IOException {
    assertThat(client.postBody(uri, contentType, "identity", "{}".getBytes(UTF_8)).status())
        .isEqualTo(status);
  }

  @Test
  void refusesANonLoopbackAddressUnlessInsecure() {
    assertThatThrownBy(() -> HttpServerConfig.of(new InetSocketAddress(0), null, false, 1))
        .hasMessageContaining("--insecure");
  }

  @Test
  void reportsAHandlerBugAs500() throws IOException {
    assertThat(client.exchange("GET /_bug").status()).isEqualTo(500);
  }

  @Test
  void omitsTheBodyForHead() throws IOException {
    assertThat(client.exchange("HEAD /i/_doc/abc").headers()).containsEntry("content-length", "3");
    assertThat(client.exchange("GET /i/_doc/next").getText()).isEqualTo("next");
  }

  @Test
  void answersPipelinedRequestsInOrderAfterTheClientClosesItsOutput() throws Exception {
    StringBuilder requests = new StringBuilder("POST /_delayed HTTP/1.1\r\n\r\n");
    for (int i = 0; i < 500; i++) {
      requests.append("GET /i/_doc/" + i + (i % 7 == 0 ? "?x" : "") + " HTTP/1.1\r\n\r\n");
    }
    client.sendText(requests.toString());
    client.socket.shutdownOutput();
    waitUntil(() -> callCount.get() == 1);
    delayedResponse.complete(RestResponse.ofText(200, "delayed"));
    assertThat(client.readReply(true).getText()).isEqualTo("delayed");
    for (int i = 0; i < 500; i++) {
      assertThat(client.readReply(true).getText()).contains(i % 7 == 0 ? "[x]" : "" + i);
    }
    assertThat(client.input.read()).isEqualTo(-1);
  }

  @Test
  void readsAChunkedBodyAfterContinueAndDropsItsByteOrderMark() throws IOException {
    client.sendHead(
        "POST /_echo",
        "Content-Type: " + JSON,
        "Transfer-Encoding: chunked",
        "Expect: 100-continue");
    assertThat(client.readReply(false).status()).isEqualTo(100);
    client.sendText("4\r\n\ufeff{\r\n1\r\n}\r\n0\r\n\r\n");
    assertThat(client.readReply(true).getText()).isEqualTo("{}");
  }

  @Test
  void appliesTheBodyLimitBeforeAndAfterInflation() throws IOException {
    byte[] largest = new byte[MAX_BODY_BYTES];
    byte[] tooLarge = new byte[MAX_BODY_BYTES + 1];
    assertThat(client.postBody("/_echo", JSON, "identity", tooLarge).status()).isEqualTo(413);
    assertThat(client.postBody("/_echo", JSON, "gzip", compress(tooLarge)).status()).isEqualTo(413);
    assertThat(client.postBody("/_echo", JSON, "gzip", new byte[10]).status()).isEqualTo(400);
    assertThat(client.postBody("/_echo", JSON, "gzip", compress(largest)).body())
        .isEqualTo(largest);
  }

  @Test
  void shedsLargeBodiesButServesSmallOnesWhenTheBudgetIsFull() throws Exception {
    byte[] body = new byte[MAX_BODY_BYTES];
    try (RawClient holder = new RawClient(server.getAddress())) {
      holder.sendHead("POST /_delayed", "Content-Type: " + JSON, "Content-Length: " + body.length);
      holder.socket.getOutputStream().write(body);
      waitUntil(() -> callCount.get() == 1);
      assertThat(client.postBody("/_echo", JSON, "identity", body).status()).isEqualTo(429);
      assertThat(client.postBody("/_echo", JSON, "identity", new byte[10]).status()).isEqualTo(200);
      assertThat(overloadCount).hasValue(1);
      delayedResponse.complete(RestResponse.ofAcknowledged());
      waitUntil(() -> server.getInFlightBytes() == 0);
      assertThat(client.postBody("/_echo", JSON, "identity", body).status()).isEqualTo(200);
    }
  }

  @Test
  void formatsAndCompressesResponses() throws IOException {
    byte[] body = "{\"a\":1.10,\"b\":2}".getBytes(UTF_8);
    assertThat(client.postBody("/_echo?pretty&filter_path=a", JSON, "identity", body).getText())
        .isEqualTo("{\n  \"a\" : 1.10\n}\n");
    Reply reply = client.exchange("GET /_large", "Accept-Encoding: deflate, gzip");
    assertThat(reply.headers()).containsEntry("content-encoding", "gzip");
    assertThat(new GZIPInputStream(new ByteArrayInputStream(reply.body())).readAllBytes().length)
        .isEqualTo((16 << 20) + 8);
  }

  @Test
  void closesAfterAMalformedRequest() throws IOException {
    assertThat(client.exchange("GET /" + "x".repeat(17 << 10)).status()).isEqualTo(400);
  }

  @Test
  void dropsAClientThatTricklesALargeBodyWhileMemoryIsScarce() throws Exception {
    byte[] body = new byte[MAX_BODY_BYTES];
    try (RawClient trickler = new RawClient(server.getAddress())) {
      trickler.sendHead("POST /_echo", "Content-Type: " + JSON, "Content-Length: " + body.length);
      trickler.socket.getOutputStream().write(body, 0, body.length - 1);

      assertThat(trickler.readReply(true).getText()).contains("too slowly");
      assertThat(client.postBody("/_echo", JSON, "identity", body).status()).isEqualTo(200);
    }
  }

  @Test
  void dropsAClientThatDoesNotReadWhileMemoryIsScarce() throws Exception {
    client.sendHead("GET /_large");
    client.readReply(false);

    waitUntil(() -> server.getInFlightBytes() == 0);

    assertThat(client.input.readAllBytes().length).isLessThan(16 << 20);
  }

  @Test
  void dropsClientsThatStall() throws Exception {
    stopServer();
    startServer(Duration.ofMillis(300));
    client.sendText("POST /_echo HTTP/1.1\r\nContent-Length: 10\r\n\r\n{");
    assertThat(client.readReply(true).status()).isEqualTo(408);
    try (RawClient nonReader = new RawClient(server.getAddress())) {
      nonReader.sendText("GET /_large HTTP/1.1\r\n\r\n".repeat(20));
      nonReader.readReply(false);
      waitUntil(() -> server.getInFlightBytes() == 0);
      assertThat(callCount).hasValue(1);
    }
  }

  @Test
  void handlerSeesThatItsClientHasGone() throws Exception {
    client.sendText("POST /_delayed HTTP/1.1\r\n\r\n");
    waitUntil(() -> callCount.get() == 1);
    assertThat(lastRequest.get().isClientGone()).isFalse();

    client.socket.close();

    waitUntil(lastRequest.get()::isClientGone);
  }

  @Test
  void refusesAChangeWhoseClientLeftBeforeTheServerReadIt() throws Exception {
    // Connections alternate between the two I/O threads, so two requests block both.
    try (RawClient blocker = new RawClient(server.getAddress());
        RawClient operator = new RawClient(server.getAddress())) {
      assertThat(operator.exchange("POST /_change").status()).isEqualTo(200);
      client.sendHead("GET /_block");
      blocker.sendHead("GET /_block");
      waitUntil(() -> callCount.get() == 3);

      operator.sendHead("POST /_change");
      operator.socket.shutdownOutput();
      delayedResponse.complete(RestResponse.ofAcknowledged());

      assertThat(operator.readReply(true).getText()).contains("the change was not applied");
      assertThat(callCount).hasValue(3);
    }
  }

  @Test
  void closesTheConnectionOfAnAbandonedWait() throws IOException {
    client.sendHead("GET /_wait");
    client.socket.shutdownOutput();

    assertThat(client.readReply(true).getText()).contains("the client closed");
    assertThat(client.input.read()).isEqualTo(-1);
  }

  @Test
  void servesOnlyMonitoringBeyondTheConnectionLimit() throws IOException {
    List<RawClient> holders = new ArrayList<>(List.of(client));
    try {
      while (holders.size() < 16) {
        holders.add(new RawClient(server.getAddress()));
      }
      for (RawClient holder : holders) {
        assertThat(holder.exchange("GET /i/_doc/1").status()).isEqualTo(200);
      }
      for (int i = 0; i < 20; i++) {
        boolean isMonitoring = i % 2 == 0;
        try (RawClient extra = new RawClient(server.getAddress())) {
          assertThat(extra.exchange(isMonitoring ? "GET /_status" : "GET /i/_doc/1").status())
              .isEqualTo(isMonitoring ? 200 : 429);
          assertThat(extra.input.read()).isEqualTo(-1);
        }
      }
    } finally {
      for (RawClient holder : holders) {
        holder.close();
      }
    }
  }

  @Test
  void keepsAClientThatReadsALargeResponseWhileMemoryIsScarce() throws Exception {
    client.socket.setReceiveBufferSize(64 << 10);
    client.sendHead("GET /_large");
    client.readReply(false);

    int firstByteCount = client.input.readNBytes(4 << 20).length;
    // The first interval of one second ends during this delay, with a quarter of the body read.
    Thread.sleep(1100);

    assertThat(firstByteCount + client.input.readNBytes(12 << 20).length).isEqualTo(16 << 20);
  }

  @Test
  void largeBodyShedsOnlyTheResultsOfOtherRequests() {
    ByteBudget budget = new ByteBudget(2000);
    RequestMemory memory = new RequestMemory(budget);
    memory.reserveForBody(1500);

    memory.openReadReservation().reserve(250);

    assertThatThrownBy(() -> new RequestMemory(budget).openReadReservation().reserve(1))
        .isInstanceOfSatisfying(
            CedarlineException.class, error -> assertThat(error.getType().status()).isEqualTo(429));
    new RequestMemory(budget).reserveForBody(250);
    assertThat(budget.getUsedBytes()).isEqualTo(2000);
  }

  @ParameterizedTest
  @CsvSource({"600, 1000", "1200, 550"})
  void resultsThatNeverFitBesideTheirOwnBodyAreTooLarge(int bodyBytes, int maxResultBytes) {
    RequestMemory memory = new RequestMemory(new ByteBudget(2000));
    memory.reserveForBody(bodyBytes);
    ReadReservation results = memory.openReadReservation();
    results.reserve(maxResultBytes);

    assertThatThrownBy(() -> results.reserve(1))
        .isInstanceOfSatisfying(
            CedarlineException.class, error -> assertThat(error.getType().status()).isEqualTo(413));
  }
}
