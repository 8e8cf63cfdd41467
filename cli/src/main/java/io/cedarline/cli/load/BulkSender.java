package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.support.ApiClient;
import io.cedarline.cli.support.ApiResponse;
import io.cedarline.common.runtime.Backoff;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Sends one bulk, and repeats it until every item has a definite answer. It always repeats the
 * whole bulk, so that the items of one id stay in order; the keys make that harmless. Thread-safe.
 */
final class BulkSender {
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  /** The answers to the items of a bulk. */
  record Result(
      int writtenCount, int unchangedCount, int expiredCount, List<Row.Rejected> rejections) {}

  private final ApiClient client;
  private final String path;
  private final Duration retryTimeout;

  BulkSender(ApiClient client, String index, Duration retryTimeout) {
    this.client = client;
    this.path = "/" + ApiClient.encodeComponent(index) + "/_bulk";
    this.retryTimeout = retryTimeout;
  }

  Result sendItems(List<Item> items, Checkpoint batch) throws IOException, InterruptedException {
    byte[] body =
        items.stream().map(item -> item.formatLines(batch)).collect(joining()).getBytes(UTF_8);
    long startNanos = System.nanoTime();
    Backoff backoff = new Backoff(FIRST_BACKOFF, MAX_BACKOFF);
    while (true) {
      try {
        return summarizeAnswers(items, sendOnce(body));
      } catch (RetryableException e) {
        if (System.nanoTime() - startNanos > retryTimeout.toNanos()) {
          throw new IOException(
              "gave up after %d s: %s. Run the same command again to resume."
                  .formatted(retryTimeout.toSeconds(), e.getMessage()),
              e);
        }
      }
      Thread.sleep(backoff.takeDelay());
    }
  }

  private List<JsonNode> sendOnce(byte[] body) throws IOException, RetryableException {
    ApiResponse response;
    try {
      response = client.send("POST", path, body, Map.of());
    } catch (IOException e) {
      throw new RetryableException(String.valueOf(e.getMessage()));
    }
    if (isRetryable(response.status())) {
      throw new RetryableException(response.toString());
    }
    List<JsonNode> answers =
        response
            .requireSuccess()
            .path("items")
            .valueStream()
            .flatMap(JsonNode::valueStream)
            .toList();
    for (JsonNode answer : answers) {
      if (isRetryable(answer.path("status").asInt())) {
        throw new RetryableException(answer.toString());
      }
    }
    return answers;
  }

  private static boolean isRetryable(int status) {
    return status == 429 || status >= 500;
  }

  private static Result summarizeAnswers(List<Item> items, List<JsonNode> answers)
      throws IOException {
    if (answers.size() != items.size()) {
      throw new IOException(
          "a bulk of " + items.size() + " items got " + answers.size() + " answers");
    }
    int writtenCount = 0;
    int unchangedCount = 0;
    int expiredCount = 0;
    List<Row.Rejected> rejections = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      JsonNode answer = answers.get(i);
      JsonNode error = answer.path("error");
      if (answer.has("_event_id")) {
        writtenCount++;
      } else if (error.isMissingNode()
          || (item.hasDerivedId() && answer.path("status").asInt() == 409)) {
        unchangedCount++;
      } else if (error.path("type").asText().equals("idempotency_key_expired_exception")
          && !item.write().metadata().has("idempotency_key")) {
        expiredCount++;
      } else {
        rejections.add(new Row.Rejected(item.write().line(), describeError(error)));
      }
    }
    return new Result(writtenCount, unchangedCount, expiredCount, rejections);
  }

  private static String describeError(JsonNode error) {
    String reason = error.path("reason").asText();
    return error.has("caused_by") ? reason + ": " + describeError(error.path("caused_by")) : reason;
  }

  private static final class RetryableException extends Exception {
    RetryableException(String message) {
      super(message);
    }
  }
}
