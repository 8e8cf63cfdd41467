package io.cedarline.client.feed;

import io.cedarline.client.http.ApiException;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers a feed to a {@link FeedStore} exactly once. The calling thread stores pages. One
 * background thread reads the next page meanwhile, and another commits stored cursors, so that a
 * shard without a leader, which blocks commits, does not delay the other shards' events.
 */
public final class FeedProcessor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedProcessor.class);
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofSeconds(1);

  private final FeedConsumer consumer;
  private final Supplier<ReadOptions> options;

  public FeedProcessor(FeedConsumer consumer, ReadOptions options) {
    this(consumer, () -> options);
  }

  /** The background thread calls {@code options} before each read. */
  public FeedProcessor(FeedConsumer consumer, Supplier<ReadOptions> options) {
    this.consumer = consumer.withRetryPolicy(RetryPolicy.withoutTimeout(this::logRetry));
    this.options = options;
  }

  private void logRetry(String problem) {
    LOGGER.warn("consumer [{}]: {}; retrying", consumer.getName(), problem);
  }

  /**
   * Runs until the thread is interrupted or something throws. It waits while the cluster is
   * unavailable or the consumer is paused. After any failure, another call resumes from the store's
   * cursor.
   *
   * @throws ApiException if the consumer was deleted or recreated, or the history is gone
   */
  public <E extends Exception> void run(FeedStore<E> store)
      throws E, IOException, InterruptedException {
    String startCursor = store.loadCursor();
    AtomicReference<@Nullable String> uncommittedCursor = new AtomicReference<>(startCursor);
    ExecutorService threads = Executors.newFixedThreadPool(2, this::createThread);
    try {
      Future<Void> committer = threads.submit(() -> commitPeriodically(uncommittedCursor));
      Future<FeedPage> nextPage = threads.submit(() -> readPage(startCursor));
      while (true) {
        FeedPage page = awaitPage(nextPage, committer);
        if (page == null) {
          continue;
        }
        nextPage = threads.submit(() -> readPage(page.endCursor()));
        if (page.hasAdvanced()) {
          store.storePage(page);
          uncommittedCursor.set(page.endCursor());
        }
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "cedarline-feed-" + consumer.getName());
    thread.setDaemon(true);
    return thread;
  }

  private FeedPage readPage(@Nullable String cursor) throws IOException, InterruptedException {
    while (true) {
      try {
        FeedPage page = consumer.readPage(cursor, options.get());
        if (page.events().isEmpty() && !page.unavailableRanges().isEmpty()) {
          logRetry("no response from the shards of ranges " + page.unavailableRanges());
        }
        return page;
      } catch (ApiException e) {
        if (!e.getErrorType().equals("consumer_paused_exception")) {
          throw e;
        }
        Thread.sleep(PAUSE_POLL_INTERVAL.toMillis());
      }
    }
  }

  private Void commitPeriodically(AtomicReference<@Nullable String> uncommittedCursor)
      throws IOException, InterruptedException {
    while (true) {
      String cursor = uncommittedCursor.getAndSet(null);
      if (cursor != null) {
        consumer.commit(cursor);
      }
      Thread.sleep(COMMIT_INTERVAL.toMillis());
    }
  }

  /**
   * Returns null while the read is pending. The committer ends only with a failure, which must not
   * go unnoticed.
   */
  private static @Nullable FeedPage awaitPage(Future<FeedPage> page, Future<Void> committer)
      throws IOException, InterruptedException {
    try {
      if (committer.isDone()) {
        committer.get();
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      return page.get(IDLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException("a feed request failed unexpectedly", e);
    }
  }
}
