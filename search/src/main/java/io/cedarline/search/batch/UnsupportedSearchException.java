package io.cedarline.search.batch;

/** A query or sort has no operator in this package, so Lucene must evaluate it. */
final class UnsupportedSearchException extends RuntimeException {
  UnsupportedSearchException() {
    super(null, null, false, false);
  }
}
