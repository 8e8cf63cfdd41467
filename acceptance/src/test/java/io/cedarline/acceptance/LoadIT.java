package io.cedarline.acceptance;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class LoadIT {
  private static final int ROW_COUNT = 1000;

  @RegisterExtension static final TestCluster cluster = new TestCluster(1);
  private static final AtomicInteger indexCount = new AtomicInteger();

  @TempDir Path directory;

  private final String index = "load" + indexCount.incrementAndGet();
  private Path file;
  private FeedReader feed;

  /** Row i has sku i modulo 7, and n is i modulo {@code distinctNumberCount}. */
  private void writeFile(int distinctNumberCount) throws IOException {
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(i -> "s" + i % 7 + "," + i % distinctNumberCount + "\n")
            .collect(joining());
    file = Files.writeString(directory.resolve("items.csv"), "sku,n\n" + rows);
  }

  @BeforeEach
  void createIndex() throws Exception {
    cluster.createIndex(
        index, "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 0}}");
    feed = FeedReader.createPullConsumer(cluster, index, "{\"index\": \"" + index + "\"}");
  }

  private List<String> createArguments(String url, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("load", file.toString(), "--index=" + index, "--url=" + url));
    arguments.add("--state-directory=" + directory.resolve("state"));
    arguments.addAll(List.of(options));
    return arguments;
  }

  private Result runLoad(String... options) throws Exception {
    return CommandProcess.runToExit(
        directory, createArguments(cluster.getNode(0).getUrl().toString(), options));
  }

  /** Kills a load with SIGKILL while its sixth bulk is unanswered, whether applied or not. */
  private void killLoad(boolean appliesBulk, String... options) throws Exception {
    AtomicInteger bulkCount = new AtomicInteger();
    AtomicInteger unansweredCount = new AtomicInteger();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith("_bulk")
              && bulkCount.incrementAndGet() > 5) {
            if (appliesBulk) {
              forwardRequest(exchange);
            }
            unansweredCount.incrementAndGet();
            return;
          }
          ApiResponse response = forwardRequest(exchange);
          exchange.sendResponseHeaders(response.status(), response.body().length);
          exchange.getResponseBody().write(response.body());
          exchange.close();
        });
    proxy.start();
    String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
    try (CommandProcess load = CommandProcess.start(directory, createArguments(url, options))) {
      Polling.waitUntil("a bulk is unanswered", () -> unansweredCount.get() > 0);
      load.process().destroyForcibly();
    } finally {
      proxy.stop(0);
    }
  }

  private static ApiResponse forwardRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    return cluster
        .getClient()
        .send(exchange.getRequestMethod(), exchange.getRequestURI().toString(), body, Map.of());
  }

  private static void assertExit(Result result, int exitCode, String... expectedTexts) {
    assertThat(result.exitCode()).as(result.output()).isEqualTo(exitCode);
    assertThat(result.output()).contains(expectedTexts);
  }

  @Test
  void resumesInTheOrderOfEachIdWithoutASecondEvent() throws Exception {
    writeFile(ROW_COUNT);
    killLoad(true, "--id-field=sku", "--bulk-size=20", "--concurrency=3");
    assertExit(runLoad(), 1, "other options");
    assertExit(runLoad("--id-field=sku"), 0, "Resuming", "1,000 written");
    assertExit(runLoad("--id-field=sku"), 0, "nothing is sent");

    List<JsonNode> events = feed.readAvailableEvents();
    assertThat(events).hasSize(ROW_COUNT);
    Map<String, List<Integer>> numbersById =
        events.stream()
            .collect(
                groupingBy(
                    event -> event.get("id").asText(),
                    mapping(event -> event.at("/after/n").asInt(), toList())));
    assertThat(numbersById.values())
        .hasSize(7)
        .allSatisfy(numbers -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
  }

  @Test
  void identicalRowsWithoutIdsAreEachLoadedOnceAlsoFromAChangedFile() throws Exception {
    writeFile(10);
    killLoad(true, "--bulk-size=20", "--concurrency=3");
    assertExit(runLoad(), 0, "1,000 written");
    Files.writeString(file, "s0,0\ns1,many\n", StandardOpenOption.APPEND);
    assertExit(runLoad(), 1, "has changed");
    assertExit(
        runLoad("--restart"), 3, "Rejected line 1003", "1 written, 1,000 unchanged, 1 rejected");

    assertThat(feed.readAvailableEvents()).hasSize(ROW_COUNT + 1);
    assertThat(
            cluster.getClient().get("/" + index + "/_count").requireSuccess().get("count").asInt())
        .isEqualTo(ROW_COUNT + 1);
  }

  @Test
  void afterTheKeyRetentionTheUserDecidesAboutTheRowsInFlight() throws Exception {
    writeFile(ROW_COUNT);
    killLoad(false, "--id-field=sku", "--bulk-size=100", "--concurrency=1");
    cluster
        .getClient()
        .send("PUT", "/" + index + "/_settings", "{\"index.idempotency.retention\": \"20s\"}")
        .requireSuccess();
    Thread.sleep(Duration.ofSeconds(21));

    assertExit(runLoad("--id-field=sku"), 1, "lines 502 to 601", "--uncertain-rows");
    assertThat(feed.readAvailableEvents()).hasSize(500);
    assertExit(runLoad("--id-field=sku", "--uncertain-rows=resend"), 0, "1,000 written");
    assertThat(feed.readAvailableEvents()).hasSize(ROW_COUNT);
  }
}
