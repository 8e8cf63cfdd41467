package io.cedarline.feed.push;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkProtocol;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.EventFilter;
import io.cedarline.feed.EventScan;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedEvent;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.RenderingPage;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Fills one append request. Shards are read one after another, so that the request exceeds its byte
 * budget by at most one event however many shards there are. The feed loop owns the state.
 */
final class BatchCollector {
  static final int REQUEST_BYTE_BUDGET = 2 << 20;

  static final int SMALL_REQUEST_BYTE_BUDGET = 64 << 10;
  private static final int MIN_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_EVENT_COUNT = 8192;

  /** A batch and the delivery that its result belongs to. */
  record Item(ShardDelivery delivery, SinkBatch batch) {}

  private final ConsumerConfig consumer;
  private final RenderingPage.Source pages;
  private final SinkClient sinkClient;
  private final EventLoop loop;
  private final Executor renderer;
  private final Queue<Item> candidates;
  private final CompletableFuture<BatchCollector> completion = new CompletableFuture<>();
  private final List<Item> items = new ArrayList<>();
  private final int byteBudget;
  private int remainingBytes;
  private boolean backlogged;

  /** {@code candidates} hold empty batches, in the order in which they get the budget. */
  BatchCollector(
      ConsumerConfig consumer,
      RenderingPage.Source pages,
      SinkClient sinkClient,
      EventLoop loop,
      Executor renderer,
      List<Item> candidates,
      int byteBudget) {
    this.byteBudget = byteBudget;
    remainingBytes = byteBudget;
    this.consumer = consumer;
    this.pages = pages;
    this.sinkClient = sinkClient;
    this.loop = loop;
    this.renderer = renderer;
    this.candidates = new ArrayDeque<>(candidates);
  }

  /** Returns the batches in the order in which they were filled. */
  List<Item> getItems() {
    return items;
  }

  int getByteCount() {
    return byteBudget - remainingBytes;
  }

  /** A small request holds no reservation once it is collected. */
  int getReservedByteCount() {
    return byteBudget == SMALL_REQUEST_BYTE_BUDGET ? 0 : getByteCount();
  }

  List<Item> getItemsInRangeOrder() {
    return items.stream().sorted(Comparator.comparing(item -> item.batch().range())).toList();
  }

  /** Returns whether events that were already committed at the start did not fit. */
  boolean isBacklogged() {
    return backlogged || !candidates.isEmpty();
  }

  /** Call it once. The future completes on the loop, and never fails. */
  CompletableFuture<BatchCollector> start() {
    collectBatches();
    return completion;
  }

  private void collectBatches() {
    while (!candidates.isEmpty()
        && remainingBytes > 0
        && items.size() < SinkProtocol.MAX_BATCH_COUNT) {
      int share = Math.max(remainingBytes / candidates.size(), MIN_BATCH_BYTES);
      Item candidate = candidates.remove();
      if (candidate.delivery().isConfirmed()) {
        fillBatch(candidate, Math.min(share, remainingBytes));
        return;
      }
      items.add(candidate);
    }
    completion.complete(this);
  }

  private void fillBatch(Item candidate, int maxByteCount) {
    ShardDelivery delivery = candidate.delivery();
    SinkBatch empty = candidate.batch();
    RangePositions positions = RangePositions.of(empty.range(), empty.from());
    delivery
        .loadFormerCursors(consumer.formerFeeds().size(), () -> queryFormerCursors(empty.range()))
        .thenApply(formerCursors -> new EventFilter(consumer, positions, formerCursors))
        .thenCompose(
            filter ->
                new EventScan(
                        pages,
                        delivery.getReplica(),
                        filter,
                        MAX_BATCH_EVENT_COUNT,
                        maxByteCount,
                        renderer)
                    .start())
        .whenComplete(
            (scan, failure) ->
                loop.execute(
                    () -> {
                      boolean hasGap =
                          failure != null
                              && Futures.unwrap(failure) instanceof CedarlineException error
                              && error.getType().equals(FeedErrors.HISTORY_TRIMMED);
                      delivery.setFormerCursorProblem(
                          hasGap ? FeedErrors.describeFailure(failure) : null);
                      if (failure == null) {
                        addBatch(candidate, scan);
                        backlogged |= scan.truncated();
                      } else {
                        delivery.suspend(FeedErrors.describeFailure(failure));
                      }
                      collectBatches();
                    }));
  }

  /** The sink may have received restored events from their former index, after the backup. */
  private CompletableFuture<FormerCursors> queryFormerCursors(HashRange range) {
    SinkConfig sink = Objects.requireNonNull(consumer.sink());
    // With [from] above [start], a sink without that cursor refuses the batch and stores none.
    List<SinkBatch> query = List.of(new SinkBatch(range, 0, 1, 1, List.of()));
    CompletableFuture<FormerCursors> cursors =
        CompletableFuture.completedFuture(FormerCursors.EMPTY);
    for (ConsumerConfig.KeyedFeed feed : consumer.formerFeeds()) {
      cursors =
          cursors.thenCompose(
              known ->
                  sinkClient
                      .append(sink, new AppendRequest(feed.id(), query))
                      .thenApply(
                          results ->
                              known.withCursor(
                                  feed.id(),
                                  requireRestoredEvents(feed, results.getFirst().cursor()))));
    }
    return cursors;
  }

  /**
   * Returns {@code cursor}. Position 0 is that of a new sink, which starts with the restored
   * events.
   */
  private static RangePositions requireRestoredEvents(
      ConsumerConfig.KeyedFeed feed, RangePositions cursor) {
    if (feed.lacksEventsFrom(
        new RangePositions(
            cursor.entries().stream().filter(entry -> entry.position() > 0).toList()))) {
      throw new CedarlineException(
          FeedErrors.HISTORY_TRIMMED,
          "the sink lacks events that it had at the cluster's backup; restore a newer backup of the"
              + " sink, or create the consumer again and accept the gap");
    }
    return cursor;
  }

  private void addBatch(Item candidate, EventScan.Result scan) {
    SinkBatch empty = candidate.batch();
    List<byte[]> events = scan.events().stream().map(FeedEvent::json).toList();
    remainingBytes -= events.stream().mapToInt(event -> event.length).sum();
    SinkBatch batch =
        new SinkBatch(empty.range(), empty.start(), empty.from(), scan.nextSequence(), events);
    items.add(new Item(candidate.delivery(), batch));
  }
}
