package io.cedarline.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FaultProxy;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs loads in this JVM, in bulks of five rows, and injects faults into them. */
final class LoadFixture {
  private static final AtomicInteger nameCount = new AtomicInteger();

  private final TestCluster cluster;
  private final Path directory;
  private Path stateDirectory;

  LoadFixture(TestCluster cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory;
    discardCheckpoints();
  }

  static String createName() {
    return "name" + nameCount.incrementAndGet();
  }

  void discardCheckpoints() {
    stateDirectory = directory.resolve(createName());
  }

  Path getStateDirectory() {
    return stateDirectory;
  }

  /** {@code body} has single quotes in place of double quotes. */
  JsonNode sendRequest(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body.replace('\'', '"')).requireSuccess();
  }

  FeedReader createIndex(String name, String mappings) throws IOException {
    sendRequest(
        "PUT",
        "/" + name,
        "{'settings': {'number_of_shards': 1, 'number_of_replicas': 0}, 'mappings': "
            + mappings
            + "}");
    return FeedReader.createPullConsumer(cluster, name, "{\"index\": \"" + name + "\"}");
  }

  void moveAlias(String alias, String oldIndex, String newIndex) throws IOException {
    sendRequest(
        "POST",
        "/_aliases",
        "{'actions': [{'remove': {'index': '%2$s', 'alias': '%1$s'}}, {'add': {'index': '%3$s', 'alias': '%1$s'}}]}"
            .formatted(alias, oldIndex, newIndex));
  }

  void rollOver(String index, String field, String type) throws Exception {
    String body = "{'mappings': {'properties': {'%s': {'type': '%s'}}}}".formatted(field, type);
    String path =
        "/_tasks/" + sendRequest("POST", "/" + index + "/_rollover", body).get("task").asText();
    Polling.waitUntil(
        "the rollover has completed",
        () -> sendRequest("GET", path, "").get("completed").asBoolean());
    assertThat(sendRequest("GET", path, "").get("error")).isNull();
  }

  Result runLoad(Path file, String target, String... options) {
    return runCommand(cluster.getNode(0).getUrl().toString(), file, target, options);
  }

  /** {@code handler} gets all bulks after {@code forwardedCount}. */
  Result runLoadWithFault(
      Path file, String target, int forwardedCount, HttpHandler handler, String... options)
      throws IOException {
    try (FaultProxy proxy = new FaultProxy(cluster, "_bulk", forwardedCount, handler)) {
      return runCommand(proxy.getUrl(), file, target, options);
    }
  }

  /** The handler ends a load with its batch in flight, which leaves the same files as a kill. */
  HttpHandler createInterruption(boolean appliesBulk) {
    return exchange -> {
      if (appliesBulk) {
        FaultProxy.forwardRequest(cluster, exchange);
      }
      HttpHandlers.of(403, Headers.of(), "interrupted").handle(exchange);
    };
  }

  Result runCommand(String url, Path file, String target, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("load", file.toString(), "--index=" + target, "--url=" + url));
    arguments.addAll(
        List.of("--state-directory=" + stateDirectory, "--bulk-size=5", "--concurrency=1"));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    return new Result(exitCode, output.toString());
  }

  static void assertExit(Result result, int exitCode, String... expectedTexts) {
    assertThat(result.exitCode()).as(result.output()).isEqualTo(exitCode);
    assertThat(result.output()).contains(expectedTexts);
  }
}
