package io.cedarline.feed.push;

import io.cedarline.common.id.RangePositions;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkProtocol;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.EventFilter;
import io.cedarline.feed.EventScan;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedEvent;
import io.cedarline.feed.RenderingPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
  private final EventLoop loop;
  private final Executor renderer;
  private final Queue<Item> candidates;
  private final CompletableFuture<BatchCollector> completion = new CompletableFuture<>();
  private final List<Item> items = new ArrayList<>();
  private final int byteBudget;
  private final boolean isSmall;
  private int remainingBytes;
  private boolean backlogged;

  /** {@code candidates} hold empty batches, in the order in which they get the budget. */
  BatchCollector(
      ConsumerConfig consumer,
      RenderingPage.Source pages,
      EventLoop loop,
      Executor renderer,
      List<Item> candidates,
      int byteBudget,
      boolean isSmall) {
    this.isSmall = isSmall;
    this.byteBudget = byteBudget;
    remainingBytes = byteBudget;
    this.consumer = consumer;
    this.pages = pages;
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
    return isSmall ? 0 : getByteCount();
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
      if (!candidate.delivery().isConfirmed()) {
        items.add(candidate);
      } else if (!candidate.delivery().needsFormerCursors(consumer)) {
        fillBatch(candidate, Math.min(share, remainingBytes));
        return;
      }
    }
    completion.complete(this);
  }

  private void fillBatch(Item candidate, int maxByteCount) {
    ShardDelivery delivery = candidate.delivery();
    SinkBatch empty = candidate.batch();
    RangePositions positions = RangePositions.of(empty.range(), empty.from());
    EventFilter filter = new EventFilter(consumer, positions, delivery.getFormerCursors());
    CompletableFuture.completedFuture(
            new EventScan(
                pages,
                delivery.getReplica(),
                filter,
                MAX_BATCH_EVENT_COUNT,
                maxByteCount,
                renderer))
        .thenCompose(EventScan::start)
        .whenComplete(
            (scan, failure) ->
                loop.execute(
                    () -> {
                      if (failure == null) {
                        addBatch(candidate, scan);
                        backlogged |= scan.truncated();
                      } else {
                        delivery.suspend(FeedErrors.describeFailure(failure));
                      }
                      collectBatches();
                    }));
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
