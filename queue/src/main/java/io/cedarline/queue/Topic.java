package io.cedarline.queue;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkCursor;
import io.cedarline.common.sink.SinkProtocol;
import io.cedarline.queue.log.SegmentedLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the cursor rule to a topic's appends, with group commit: requests that arrive during one
 * fsync share the next. Thread-safe; one task at a time on the executor writes the log. The HTTP
 * server's limit on requests in flight bounds the queue.
 */
final class Topic {
  static final int MAX_FEED_COUNT = 1024;
  static final int MAX_CURSOR_RANGE_COUNT = 4096;

  private static final Logger logger = LoggerFactory.getLogger(Topic.class);
  static final ErrorType WRITE_FAILED = new ErrorType(503, "queue_write_exception");

  private record PendingAppend(
      AppendRequest request, CompletableFuture<List<BatchResult>> future) {}

  private final String name;
  private final SegmentedLog log;
  private final Executor executor;

  /** Guarded by {@code this}, as is {@link #writing}. */
  private final Queue<PendingAppend> pending = new ArrayDeque<>();

  private boolean writing;

  Topic(String name, SegmentedLog log, Executor executor) {
    this.name = name;
    this.log = log;
    this.executor = executor;
  }

  SegmentedLog getLog() {
    return log;
  }

  /** Completes once everything that the results report is durable. */
  CompletableFuture<List<BatchResult>> append(AppendRequest request) {
    CompletableFuture<List<BatchResult>> future = new CompletableFuture<>();
    synchronized (this) {
      pending.add(new PendingAppend(request, future));
    }
    startWriting();
    return future;
  }

  private void startWriting() {
    synchronized (this) {
      if (writing || pending.isEmpty()) {
        return;
      }
      writing = true;
    }
    executor.execute(this::writeGroup);
  }

  private void writeGroup() {
    Group group = new Group();
    try {
      while (group.byteCount < SinkProtocol.MAX_REQUEST_BYTES) {
        PendingAppend next = pollPending();
        if (next == null) {
          break;
        }
        group.add(next);
      }
      group.commit();
    } catch (IOException | RuntimeException e) {
      logger.error("cannot append to topic [{}]", name, e);
      group.fail(new CedarlineException(WRITE_FAILED, "cannot write topic [" + name + "]: " + e));
    } finally {
      synchronized (this) {
        writing = false;
      }
    }
    startWriting();
  }

  private synchronized @Nullable PendingAppend pollPending() {
    return pending.poll();
  }

  /** The requests that share one fsync. Each sees the cursors that the earlier ones moved. */
  private final class Group {
    private final Map<CompletableFuture<List<BatchResult>>, List<BatchResult>> answers =
        new LinkedHashMap<>();
    private final Map<FeedId, RangePositions> cursors = new LinkedHashMap<>(log.getCursors());
    private final Map<FeedId, RangePositions> changes = new LinkedHashMap<>();
    private final Map<FeedId, RangePositions> tokens = new LinkedHashMap<>(log.getTokens());
    private final Map<FeedId, RangePositions> tokenChanges = new LinkedHashMap<>();
    private final List<byte[]> events = new ArrayList<>();
    private long byteCount;

    void add(PendingAppend append) {
      FeedId feed = append.request().feed();
      RangePositions cursor = cursors.getOrDefault(feed, RangePositions.EMPTY);
      List<BatchResult> results = new ArrayList<>();
      List<RangePositions.Entry> moved = new ArrayList<>();
      RangePositions storedTokens = tokens.getOrDefault(feed, RangePositions.EMPTY);
      List<RangePositions.Entry> newTokens = new ArrayList<>();
      List<byte[]> acceptedEvents = new ArrayList<>();
      for (SinkBatch batch : append.request().batches()) {
        BatchResult result = SinkCursor.compare(cursor, batch).withTokens(batch, storedTokens);
        results.add(result);
        if (result.accepted() && batch.to() > batch.from()) {
          moved.addAll(result.cursor().entries());
          acceptedEvents.addAll(batch.events());
          // A topic that has received no token keeps format version 1.
          if (batch.token() != SinkBatch.NO_TOKEN || tokens.containsKey(feed)) {
            newTokens.add(new RangePositions.Entry(batch.range(), batch.token()));
          }
        }
      }
      if (!moved.isEmpty()) {
        RangePositions change = new RangePositions(moved);
        RangePositions newCursor = cursor.mergeByMaximum(change);
        boolean exceedsFeedCount = !cursors.containsKey(feed) && cursors.size() >= MAX_FEED_COUNT;
        if (exceedsFeedCount
            || newCursor.entries().size() > MAX_CURSOR_RANGE_COUNT
            || storedTokens.entries().size() > MAX_CURSOR_RANGE_COUNT) {
          append.future().completeExceptionally(createLimitError());
          return;
        }
        cursors.put(feed, newCursor);
        changes.merge(feed, change, RangePositions::mergeByMaximum);
        events.addAll(acceptedEvents);
        byteCount += acceptedEvents.stream().mapToLong(event -> event.length).sum();
      }
      if (!newTokens.isEmpty()) {
        RangePositions change = new RangePositions(newTokens);
        tokens.put(feed, change.fillGaps(storedTokens));
        tokenChanges.put(
            feed, change.fillGaps(tokenChanges.getOrDefault(feed, RangePositions.EMPTY)));
      }
      answers.put(append.future(), results);
    }

    private CedarlineException createLimitError() {
      return new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "topic [%s] holds cursors for at most %d consumers, of at most %d ranges each"
              .formatted(name, MAX_FEED_COUNT, MAX_CURSOR_RANGE_COUNT));
    }

    void commit() throws IOException {
      if (!changes.isEmpty()) {
        log.append(events, changes, tokenChanges);
      }
      answers.forEach(CompletableFuture::complete);
    }

    void fail(CedarlineException error) {
      answers.keySet().forEach(future -> future.completeExceptionally(error));
    }
  }
}
