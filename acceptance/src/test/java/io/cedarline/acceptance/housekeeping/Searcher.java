package io.cedarline.acceptance.housekeeping;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Counts the listings repeatedly. Every answer must count each listing exactly once. One thread
 * runs it.
 */
final class Searcher implements Callable<Void> {
  private static final long PAUSE_MILLIS = 20;
  private static final int ANSWERS_PER_TOLERATED_FAILURE = 50;
  private static final String NEVER_EXPIRING =
      """
      {"query": {"bool": {"must_not": {"ids": {"values": ["retried"]}}}}}
      """;

  private final Catalog catalog;
  private final BooleanSupplier running;
  private final AtomicInteger answeredCount = new AtomicInteger();
  private final List<String> failures = new ArrayList<>();

  Searcher(Catalog catalog, BooleanSupplier running) {
    this.catalog = catalog;
    this.running = running;
  }

  @Override
  public Void call() throws InterruptedException {
    while (running.getAsBoolean()) {
      countListings();
      Thread.sleep(PAUSE_MILLIS);
    }
    System.out.printf("%s searches answered, %d failed%n", answeredCount, failures.size());
    return null;
  }

  private void countListings() {
    try {
      ApiResponse response = catalog.getClient().send("POST", "/listings/_count", NEVER_EXPIRING);
      if (response.isSuccessful()) {
        assertThat(response.parseJson().get("count").asInt()).isEqualTo(Catalog.LISTING_COUNT);
        answeredCount.incrementAndGet();
      } else {
        assertThat(response.status()).as("%s", response).isIn(429, 503);
        failures.add(response.toString());
      }
    } catch (IOException e) {
      failures.add(e.toString());
    }
  }

  /** Any thread may call this. */
  int getAnsweredCount() {
    return answeredCount.get();
  }

  /** Call it after the run. Each kill may fail the search in flight, and a busy node may shed. */
  void assertFewFailures(int killCount) {
    assertThat(failures)
        .as("failed searches, beside %s answered ones", answeredCount)
        .hasSizeLessThanOrEqualTo(killCount + answeredCount.get() / ANSWERS_PER_TOLERATED_FAILURE);
  }
}
