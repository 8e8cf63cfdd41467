package io.cedarline.acceptance.differential;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.http.ApiResponse;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the first difference between the peer's response and Cedarline's. */
final class ResponseComparison {
  /** Sums of floats depend on the order of their terms. */
  private static final double RELATIVE_TOLERANCE = 1e-5;

  /** Sequence numbers count per shard, and of an item's error only the type is compared. */
  private static final Set<String> IGNORED_KEYS =
      Set.of("took", "_shards", "terminated_early", "_seq_no", "_event_id");

  private ResponseComparison() {}

  static Optional<String> findDifference(ApiResponse expected, ApiResponse actual) {
    if (expected.isSuccessful() && actual.isSuccessful()) {
      return compareNodes("", expected.parseJson(), actual.parseJson());
    }
    // The peer fails on a few valid requests, and reports a few invalid ones as its own errors.
    boolean peerFailed = expected.status() == 500 && actual.status() < 500;
    return peerFailed || describeOutcome(expected).equals(describeOutcome(actual))
        ? Optional.empty()
        : Optional.of(
            "expected %s, found %s: %s / %s"
                .formatted(
                    describeOutcome(expected),
                    describeOutcome(actual),
                    expected.parseJson().at("/error/root_cause/0/reason"),
                    actual.parseJson().at("/error/reason")));
  }

  private static String describeOutcome(ApiResponse response) {
    return response.status() + " " + response.parseJson().at("/error/root_cause/0/type").asText();
  }

  private static Optional<String> compareNodes(String path, JsonNode expected, JsonNode actual) {
    if (path.endsWith("/error")) {
      return compareNodes(path + "/type", expected.path("type"), actual.path("type"));
    }
    if (expected.isObject() && actual.isObject()) {
      Set<String> keys = new TreeSet<>();
      expected.fieldNames().forEachRemaining(keys::add);
      actual.fieldNames().forEachRemaining(keys::add);
      keys.removeAll(IGNORED_KEYS);
      return keys.stream()
          .flatMap(
              key -> compareNodes(path + "/" + key, expected.path(key), actual.path(key)).stream())
          .findFirst();
    }
    if (expected.isArray() && actual.isArray()) {
      return IntStream.range(0, Math.max(expected.size(), actual.size()))
          .boxed()
          .flatMap(i -> compareNodes(path + "/" + i, expected.path(i), actual.path(i)).stream())
          .findFirst();
    }
    return expected.equals(actual)
            || isCloseNumber(expected, actual)
            || isDocumentedDifference(path, expected, actual)
        ? Optional.empty()
        : Optional.of("%s: expected <%.200s>, found <%.200s>".formatted(path, expected, actual));
  }

  /** The differences that docs/compatibility.md lists and that random searches meet. */
  private static boolean isDocumentedDifference(String path, JsonNode expected, JsonNode actual) {
    if (path.endsWith("/meta")) {
      return expected.isEmpty() && actual.isMissingNode();
    }
    return path.contains("/sort/")
        && ((expected.asLong() == Integer.MAX_VALUE && actual.asLong() == Long.MAX_VALUE)
            || (expected.asLong() == Integer.MIN_VALUE && actual.asLong() == Long.MIN_VALUE));
  }

  private static boolean isCloseNumber(JsonNode expected, JsonNode actual) {
    return expected.isFloatingPointNumber()
        && actual.isFloatingPointNumber()
        && Math.abs(expected.doubleValue() - actual.doubleValue())
            <= RELATIVE_TOLERANCE * Math.max(1e-6, Math.abs(expected.doubleValue()));
  }
}
