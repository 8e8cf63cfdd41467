package io.cedarline.search.aggregation;

/** Cached summaries cannot give the exact result, so the matches must be collected again. */
final class StaleSummaryException extends RuntimeException {
  StaleSummaryException(String reason) {
    super("a summary is stale: " + reason, null, false, false);
  }
}
