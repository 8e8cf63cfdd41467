package io.cedarline.cli.reconciliation;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.workload.Listing;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Counts the values of one field, and checks a terms aggregation. The caller synchronizes access.
 */
final class FacetCheck {
  private static final int BUCKET_COUNT = 10;

  private final String field;
  private final Function<Listing, String> valueGetter;
  private final Map<String, Long> counts = new HashMap<>();

  FacetCheck(String field, Function<Listing, String> valueGetter) {
    this.field = field;
    this.valueGetter = valueGetter;
  }

  void addMatch(Listing listing) {
    counts.merge(valueGetter.apply(listing), 1L, Long::sum);
  }

  /** A count may be too low by the error bound that the response itself states, and no more. */
  void checkResponse(JsonNode response, Consumer<String> problems) {
    JsonNode facet = response.path("aggregations").path(field);
    long errorBound = facet.path("doc_count_error_upper_bound").asLong();
    Map<String, Long> omitted = new HashMap<>(counts);
    long total = facet.path("sum_other_doc_count").asLong();
    long previousCount = Long.MAX_VALUE;
    for (JsonNode bucket : facet.path("buckets")) {
      long count = bucket.path("doc_count").asLong();
      Long expected = omitted.remove(bucket.path("key").asText());
      if (expected == null
          || count > expected
          || count < expected - errorBound
          || count > previousCount) {
        problems.accept(
            "facet [%s] has bucket %s, expected count %d in descending order"
                .formatted(field, bucket, expected));
      }
      total += count;
      previousCount = count;
    }
    long expectedTotal = counts.values().stream().mapToLong(Long::longValue).sum();
    int bucketCount = facet.path("buckets").size();
    if (total != expectedTotal || bucketCount != Math.min(BUCKET_COUNT, counts.size())) {
      problems.accept(
          "facet [%s] has %d buckets and %d documents, but %d documents have %d values"
              .formatted(field, bucketCount, total, expectedTotal, counts.size()));
    }
    for (Map.Entry<String, Long> entry : omitted.entrySet()) {
      if (entry.getValue() - errorBound > previousCount) {
        problems.accept("facet [%s] omits %s".formatted(field, entry));
      }
    }
  }
}
