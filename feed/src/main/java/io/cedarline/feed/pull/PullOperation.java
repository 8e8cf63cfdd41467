package io.cedarline.feed.pull;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.RestoredBacklog;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.ResolutionScope.Cause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One read, on its coordinator. The feed loop owns the state.
 *
 * <p>It works in rounds. A round divides what is left of the response among the ranges that may
 * have events, and merges their pages once all have answered, so the result does not depend on
 * their order of arrival. If nothing was found, every range is long-polled, and one that reports
 * new records starts a round. Rounds need a slot, which the read keeps between rounds only while it
 * holds events. A shard withholds an event beyond its share, until the merge has found room for it.
 * Each range has at most one request or unmerged page at a time.
 */
final class PullOperation {
  /** How long a round waits for the other shards after the first has answered. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(1);

  /** The same, if all of those have already failed an earlier read. */
  private static final Duration KNOWN_STRAGGLER_TIMEOUT = Duration.ofMillis(25);

  /** Ends a read that is still skipping filtered records, if its own wait is shorter. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * After this, a read of a running snapshot returns an advanced cursor, whose commit opens the
   * snapshot's window.
   */
  private static final Duration SNAPSHOT_WAIT = Duration.ofMillis(500);

  /** The page size for an unresponsive shard, which needs no slot and cannot congest a link. */
  private static final int PROBE_BYTES = 8 << 10;

  /** The page size for a slow shard, for which a round waits without a straggler timeout. */
  private static final int SLOW_PAGE_BYTES = 256 << 10;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ConsumerConfig consumer;
  private final HashRange scope;
  private final FormerCursors formerCursors;
  private final long firstReadId;
  private final LongSupplier readIdGenerator;
  private final boolean hasUnresolvedBacklog;
  private final Duration maxWait;
  private final BooleanSupplier isAbandoned;
  private final RangePositions startPositions;
  private final EventLoop loop;
  private final RangeReadClient client;
  private final UnresponsiveRanges unresponsive;
  private final ReadSlots slots;
  private final PageMerger merger;
  private final CompletableFuture<PullResult> result = new CompletableFuture<>();

  /** The ranges that the current round waits for. */
  private final Set<HashRange> awaited = new TreeSet<>();

  private final List<RangePage> unmergedPages = new ArrayList<>();

  /** Ranges that had nothing more, and have no request in flight. */
  private final Set<HashRange> caughtUp = new TreeSet<>();

  private final Set<HashRange> unavailable = new TreeSet<>();

  /** Ranges whose last page came from a log that lacked a part of the snapshot. */
  private final Set<HashRange> snapshotPendingRanges = new TreeSet<>();

  /** Ranges whose next read may return one event beyond its share of the response. */
  private final Set<HashRange> largeEventRanges = new TreeSet<>();

  private EventLoop.@Nullable Timer stragglerTimer;
  private int shardCount;
  private boolean holdsSlot;
  private boolean awaitsSlot;
  private boolean onlyKnownStragglersLeft;
  private boolean waitExpired;
  private boolean scanExpired;
  private boolean foundPendingSnapshot;
  private boolean snapshotWaitExpired;

  PullOperation(
      ConsumerConfig consumer,
      FeedCursor cursor,
      PullRequest request,
      EventLoop loop,
      RangeReadClient client,
      UnresponsiveRanges unresponsive,
      ReadSlots slots,
      LongSupplier readIdGenerator) {
    this.readIdGenerator = readIdGenerator;
    this.slots = slots;
    Action action = consumer.findResolutionAction(Cause.MISSING_CURSOR, cursor.scope());
    // The shards do not know the slice, so they get only the decision for this read.
    this.consumer =
        consumer.withResolution(
            action == Action.SKIP && cursor.formerCursors().entries().isEmpty()
                ? new CursorResolution(action, RangePositions.EMPTY)
                : null);
    // A read of a push consumer only observes it.
    hasUnresolvedBacklog =
        consumer.sink() == null
            && action == null
            && !new RestoredBacklog(consumer).listSourceFeeds().isEmpty();
    this.loop = loop;
    this.client = client;
    this.unresponsive = unresponsive;
    scope = cursor.scope();
    formerCursors = cursor.formerCursors();
    firstReadId = cursor.firstReadId();
    maxWait = request.maxWait();
    isAbandoned = request.isAbandoned();
    startPositions = cursor.positions();
    merger = new PageMerger(cursor, request.maxEventCount());
  }

  CompletableFuture<PullResult> start() {
    scheduleUntilDone(SCAN_TIMEOUT, () -> scanExpired = true);
    waitExpired = maxWait.isZero();
    if (!waitExpired) {
      scheduleUntilDone(maxWait, this::expireWait);
    }
    List<HashRange> ranges =
        client.getShards(consumer.indexUuid(), scope).stream()
            .map(shard -> shard.range().intersect(scope).orElseThrow())
            .toList();
    if (ranges.isEmpty()) {
      String reason = "no such index [" + consumer.indexName() + "]";
      result.completeExceptionally(new CedarlineException(ErrorType.INDEX_NOT_FOUND, reason));
    }
    shardCount = ranges.size();
    result.whenComplete((_, _) -> releaseSlot());
    startRound(ranges);
    return result;
  }

  private void scheduleUntilDone(Duration delay, Runnable task) {
    EventLoop.Timer timer = loop.schedule(delay, task);
    result.whenComplete((_, _) -> timer.cancel());
  }

  /** Returns whether the read has found nothing, and only waits for a commit. */
  boolean isIdle() {
    return awaited.isEmpty() && !result.isDone();
  }

  /** Ends the wait. An idle read then returns its empty page at once. */
  void expireWait() {
    waitExpired = true;
    if (awaited.isEmpty()) {
      endRound();
    }
  }

  private void startRound(Collection<HashRange> ranges) {
    awaited.addAll(ranges);
    if (merger.getEvents().isEmpty()) {
      releaseSlot();
    }
    if (holdsSlot || !needsSlot()) {
      sendRound();
    } else {
      awaitsSlot = true;
      slots.acquire(this::handleSlot);
    }
  }

  private boolean needsSlot() {
    return !result.isDone()
        && !(merger.getEvents().isEmpty() && awaited.stream().allMatch(this::isUnresponsive));
  }

  private void handleSlot() {
    holdsSlot = true;
    awaitsSlot = false;
    if (!needsSlot()) {
      releaseSlot();
    }
    sendRound();
  }

  private void sendRound() {
    if (!result.isDone()) {
      awaited.forEach(range -> sendRead(range, awaited.size(), false));
    }
  }

  private void releaseSlot() {
    if (holdsSlot) {
      holdsSlot = false;
      slots.release();
    }
  }

  private void sendRead(HashRange range, int rangeCount, boolean longPoll) {
    int maxByteCount = Math.ceilDiv(merger.getRemainingBytes(), rangeCount);
    if (isUnresponsive(range)) {
      maxByteCount = Math.min(maxByteCount, PROBE_BYTES);
    } else if (isSlow(range)) {
      maxByteCount = Math.min(maxByteCount, SLOW_PAGE_BYTES);
    }
    RangeRead read =
        new RangeRead(
            consumer,
            range,
            merger.getPositions().restrictTo(range),
            merger.getEpochIds().restrictTo(range),
            formerCursors.restrictTo(range),
            firstReadId,
            hasUnresolvedBacklog,
            Math.ceilDiv(merger.getRemainingEventCount(), rangeCount),
            maxByteCount,
            largeEventRanges.remove(range),
            longPoll);
    client
        .readRange(read)
        .whenComplete(
            (pages, failure) ->
                loop.execute(
                    () -> {
                      if (failure == null) {
                        handlePages(range, pages);
                      } else {
                        handleFailure(range, Futures.unwrap(failure));
                      }
                    }));
  }

  private void handlePages(HashRange range, List<RangePage> pages) {
    getShards(range).forEach(unresponsive::remove);
    unavailable.remove(range);
    snapshotPendingRanges.remove(range);
    pages.stream()
        .filter(RangePage::snapshotPending)
        .forEach(page -> snapshotPendingRanges.add(page.range()));
    if (!foundPendingSnapshot && !snapshotPendingRanges.isEmpty()) {
      foundPendingSnapshot = true;
      scheduleUntilDone(SNAPSHOT_WAIT, () -> snapshotWaitExpired = true);
    }
    unmergedPages.addAll(pages);
    handleAnswer(range);
  }

  private void handleFailure(HashRange range, Throwable failure) {
    if (failure instanceof CedarlineException error && isCursorError(error)) {
      result.completeExceptionally(error);
      return;
    }
    markUnavailable(range);
    loop.schedule(
        RETRY_DELAY,
        () -> {
          if (!result.isDone()) {
            sendRead(range, shardCount, false);
          }
        });
    handleAnswer(range);
  }

  private static boolean isCursorError(CedarlineException error) {
    return error.getType().equals(FeedErrors.INVALID_CURSOR)
        || error.getType().equals(CursorResolution.UNVERIFIED_CURSOR)
        || error.getType().equals(FeedErrors.HISTORY_TRIMMED);
  }

  private void markUnavailable(HashRange range) {
    unavailable.add(range);
    getShards(range).forEach(unresponsive::add);
  }

  private List<ShardId> getShards(HashRange range) {
    return client.getShards(consumer.indexUuid(), range);
  }

  private boolean isUnresponsive(HashRange range) {
    return getShards(range).stream().allMatch(unresponsive::contains);
  }

  private boolean isSlow(HashRange range) {
    return getShards(range).stream().anyMatch(unresponsive::isSlow);
  }

  private void handleAnswer(HashRange range) {
    if (awaitsSlot) {
      return;
    }
    awaited.remove(range);
    if (awaited.isEmpty()) {
      endRound();
    } else if (!onlyKnownStragglersLeft) {
      onlyKnownStragglersLeft = awaited.stream().allMatch(this::isUnresponsive);
      if (onlyKnownStragglersLeft) {
        setStragglerTimer(KNOWN_STRAGGLER_TIMEOUT);
      } else if (stragglerTimer == null) {
        setStragglerTimer(STRAGGLER_TIMEOUT);
      }
    }
  }

  private void setStragglerTimer(Duration delay) {
    cancelStragglerTimer();
    stragglerTimer =
        loop.schedule(
            delay,
            () -> {
              List<HashRange> stragglers =
                  awaited.stream().filter(range -> !isSlow(range)).toList();
              stragglers.forEach(this::markUnavailable);
              stragglers.forEach(awaited::remove);
              if (awaited.isEmpty()) {
                endRound();
              }
            });
  }

  private void cancelStragglerTimer() {
    if (stragglerTimer != null) {
      stragglerTimer.cancel();
      stragglerTimer = null;
    }
  }

  private void endRound() {
    cancelStragglerTimer();
    onlyKnownStragglersLeft = false;
    if (result.isDone()) {
      return;
    }
    largeEventRanges.addAll(merger.addPages(unmergedPages));
    Set<HashRange> backlogged = new TreeSet<>();
    unmergedPages.forEach(page -> (page.hasMore() ? backlogged : caughtUp).add(page.range()));
    unmergedPages.clear();

    boolean mayReturn =
        waitExpired
            || !merger.getEvents().isEmpty()
            || isAbandoned.getAsBoolean()
            || (snapshotWaitExpired && !merger.getPositions().equals(startPositions));
    if (merger.isFull() || (mayReturn && (backlogged.isEmpty() || scanExpired))) {

      boolean reachedEnd =
          !merger.isFull()
              && backlogged.isEmpty()
              && unavailable.isEmpty()
              && snapshotPendingRanges.isEmpty();
      String cursor =
          new FeedCursor(
                  scope,
                  merger.getPositions(),
                  merger.getEpochIds(),
                  reachedEnd ? FormerCursors.EMPTY : formerCursors,
                  selectFirstReadId())
              .encode(consumer);
      result.complete(
          new PullResult(merger.getEvents(), cursor, List.copyOf(unavailable), reachedEnd));
      return;
    }
    startRound(backlogged);
    if (!mayReturn) {
      caughtUp.forEach(range -> sendRead(range, shardCount, true));
      caughtUp.clear();
    }
  }

  private long selectFirstReadId() {
    if (merger.getPositions().covers(scope)) {
      return FeedCursor.NO_READ_ID;
    }
    return firstReadId == FeedCursor.NO_READ_ID ? readIdGenerator.getAsLong() : firstReadId;
  }
}
