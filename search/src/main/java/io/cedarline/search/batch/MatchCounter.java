package io.cedarline.search.batch;

/** Counts matches until their number exceeds a limit. */
final class MatchCounter implements Scanner.Consumer {
  private final int limit;
  private long count;

  MatchCounter(int limit) {
    this.limit = limit;
  }

  long getCount() {
    return count;
  }

  @Override
  public boolean consume(Batch batch) {
    count += batch.count;
    return count <= limit;
  }

  @Override
  public boolean consume(Window window, Batch batch) {
    count += window.countCandidates();
    return count <= limit;
  }
}
