package io.cedarline.cli.feed;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.support.ApiClient;
import io.cedarline.cli.support.ApiResponse;
import io.cedarline.cli.support.ConnectionOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cedarline feed tail}. */
@Command(
    name = "tail",
    description =
        "Prints a consumer's events from its committed position, one JSON object per line, and"
            + " waits for more.")
public final class FeedTailCommand implements Callable<Integer> {
  private static final int PAGE_EVENT_COUNT = 1000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(429, 503, 504);

  /**
   * A page nests deeper than the shared mapper allows. ASCII output is valid in any locale, and
   * keeps a document's control characters away from the terminal.
   */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .build();

  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "CONSUMER", description = "An existing consumer.")
  private String consumer;

  @Option(
      names = "--commit",
      description = "Commits each page once it is written, which releases its history.")
  private boolean commits;

  @Option(names = "--exit-at-end", description = "Exits when there are no more events.")
  private boolean exitsAtEnd;

  @Option(
      names = "--limit",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "Exits after N events.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new ParameterException(command.commandLine(), "--limit must be at least 1");
    }
    ApiClient client = connection.createClient();
    String path = "/_feed/" + ApiClient.encodeComponent(consumer);
    if (client.get(path).requireSuccess().has("sink") && commits) {
      throw new IllegalArgumentException(
          "--commit needs a pull consumer, but [" + consumer + "] has a sink");
    }
    ObjectNode request = MAPPER.createObjectNode().put("wait", exitsAtEnd ? "1s" : "10s");
    long remainingCount = limit;
    while (remainingCount > 0) {
      request.put("max_events", Math.min(remainingCount, PAGE_EVENT_COUNT));
      JsonNode page = postWithRetries(client, path + "/_read", request);
      printEvents(page.path("events"));
      remainingCount -= page.path("events").size();
      String cursor = page.path("cursor").asText();
      boolean cursorMoved = !cursor.equals(request.path("cursor").asText());
      request.put("cursor", cursor);
      if (commits && cursorMoved) {
        postWithRetries(client, path + "/_commit", MAPPER.createObjectNode().put("cursor", cursor));
      }
      if (page.has("unavailable_ranges")) {
        reportProblem("no answer from the shards of ranges " + page.get("unavailable_ranges"));
      } else if (exitsAtEnd && !cursorMoved) {
        break;
      }
    }
    return 0;
  }

  private void printEvents(JsonNode events) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    for (JsonNode event : events) {
      output.append(MAPPER.writeValueAsString(event)).append('\n');
    }
    // The writer wraps System.out, which keeps write errors to itself.
    if (output.checkError() || System.out.checkError()) {
      throw new IOException("standard output is closed");
    }
  }

  /** Reads and commits are idempotent, so they are repeated until the cluster answers. */
  private JsonNode postWithRetries(ApiClient client, String path, ObjectNode body)
      throws IOException, InterruptedException {
    while (true) {
      ApiResponse response;
      try {
        response = client.send("POST", path, body.toString());
      } catch (IOException e) {
        awaitRetry(String.valueOf(e.getMessage()));
        continue;
      }
      if (response.isSuccessful()) {
        return MAPPER.readTree(response.body());
      }
      if (!TRANSIENT_STATUSES.contains(response.status())) {
        throw new IOException(response.toString());
      }
      awaitRetry(response.toString());
    }
  }

  private void awaitRetry(String problem) throws InterruptedException {
    reportProblem(problem);
    Thread.sleep(RETRY_DELAY);
  }

  private void reportProblem(String problem) {
    command.commandLine().getErr().println(problem + "; retrying");
  }
}
