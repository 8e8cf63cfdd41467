package io.cedarline.feed.pull;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FeedErrors;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Admits and starts the reads that this node coordinates. Thread-safe; the loop owns the state. */
public final class PullCoordinator {
  private static final int MAX_ACTIVE_READ_COUNT = 256;

  /** The estimated heap of a read with a full response. */
  private static final int BYTES_PER_SLOT = 16 << 20;

  /** After this, an idle read can lose its slot. Its client may have left long ago. */
  private static final Duration MIN_WAIT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final RangeReadClient client;
  private final ReadSlots slots;
  private final UnresponsiveRanges unresponsive;
  private final LongSupplier readIdGenerator;

  /** In order of their start. The value tells whether a read has had {@link #MIN_WAIT}. */
  private final Map<PullOperation, Boolean> activeReads = new LinkedHashMap<>();

  /** {@code readIdGenerator} returns distinct positive numbers that rise with time. */
  public PullCoordinator(
      EventLoop loop, RangeReadClient client, long memoryBytes, LongSupplier readIdGenerator) {
    this.readIdGenerator = readIdGenerator;
    slots = new ReadSlots(Math.clamp(memoryBytes / BYTES_PER_SLOT, 2, MAX_ACTIVE_READ_COUNT));
    unresponsive = new UnresponsiveRanges(loop);
    this.loop = loop;
    this.client = client;
  }

  /**
   * Fails with a 400 for an invalid cursor, 409 while paused, 410 below retained history or 429.
   */
  public CompletableFuture<PullResult> readEvents(ConsumerConfig consumer, PullRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> startRead(consumer, request), loop);
  }

  private CompletableFuture<PullResult> startRead(ConsumerConfig consumer, PullRequest request) {
    FeedCursor cursor =
        request.cursor() == null
            ? new FeedCursor(
                Objects.requireNonNullElse(request.slice(), HashRange.ALL),
                RangePositions.EMPTY,
                RangePositions.EMPTY)
            : FeedCursor.decodeForRead(request.cursor(), consumer, request.slice());
    if (consumer.paused()) {
      throw new CedarlineException(
          FeedErrors.CONSUMER_PAUSED, "consumer [" + consumer.name() + "] is paused");
    }
    if (activeReads.size() >= MAX_ACTIVE_READ_COUNT) {
      endOldestIdleRead();
    }
    if (activeReads.size() >= MAX_ACTIVE_READ_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED, MAX_ACTIVE_READ_COUNT + " feed reads are in progress on this node");
    }
    PullOperation read =
        new PullOperation(
            consumer, cursor, request, loop, client, unresponsive, slots, readIdGenerator);
    activeReads.put(read, false);
    EventLoop.Timer timer = loop.schedule(MIN_WAIT, () -> activeReads.replace(read, true));
    return read.start()
        .whenComplete(
            (_, _) -> {
              timer.cancel();
              activeReads.remove(read);
            });
  }

  private void endOldestIdleRead() {
    activeReads.entrySet().stream()
        .filter(entry -> entry.getValue() && entry.getKey().isIdle())
        .findFirst()
        .ifPresent(entry -> entry.getKey().expireWait());
  }
}
