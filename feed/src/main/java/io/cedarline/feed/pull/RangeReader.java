package io.cedarline.feed.pull;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.EventFilter;
import io.cedarline.feed.EventScan;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedEvent;
import io.cedarline.feed.RenderingPage;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.FeedState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves a {@link RangeRead} from a local replica. Thread-safe. */
public final class RangeReader {
  private final CommitWaiters waiters;
  private final Executor renderer;

  public RangeReader(CommitWaiters waiters, Executor renderer) {
    this.waiters = waiters;
    this.renderer = renderer;
  }

  public CompletableFuture<RangePage> readRange(ShardReplica replica, RangeRead read) {
    HashRange range = read.range().intersect(replica.getShardId().range()).orElseThrow();
    return resolveStart(replica, read, range)
        .thenCompose(
            start -> {
              EventFilter filter = new EventFilter(read.consumer(), start);
              return read.longPoll()
                  ? waiters
                      .awaitRecord(replica, filter.getFirstSequence(), RangeRead.POLL_DURATION)
                      .thenApply(_ -> reportNewRecords(replica, range, filter))
                  : scanRange(replica, read, range, filter);
            });
  }

  /**
   * This replica may be deposed, so the end of its log and its committed position need a ReadIndex.
   * A long poll with a plausible cursor needs none: an earlier request of the same read has
   * confirmed the end.
   */
  private static CompletableFuture<RangePositions> resolveStart(
      ShardReplica replica, RangeRead read, HashRange range) {
    ConsumerConfig consumer = read.consumer();
    RangePositions positions = read.positions().restrictTo(range);
    if (read.longPoll()
        && positions.covers(range)
        && isWithinLog(positions, replica.getFeedState())) {
      return CompletableFuture.completedFuture(positions);
    }
    return replica
        .awaitCommittedState()
        .thenApply(
            _ -> {
              FeedState state = replica.getFeedState();
              if (!isWithinLog(positions, state)) {
                throw new CedarlineException(
                    FeedErrors.INVALID_CURSOR,
                    "invalid [cursor]: it is beyond the end of shard [%s] at sequence number %d"
                        .formatted(replica.getShardId(), state.nextSequence()));
              }
              ConsumerPosition logged =
                  state
                      .findConsumer(consumer.uuid())
                      .orElseThrow(() -> createNotReadyError(replica, consumer));
              return positions.fillGaps(logged.acknowledged().restrictTo(range));
            });
  }

  private static boolean isWithinLog(RangePositions positions, FeedState state) {
    return positions.entries().stream().allMatch(each -> each.position() <= state.nextSequence());
  }

  private static CedarlineException createNotReadyError(
      ShardReplica replica, ConsumerConfig consumer) {
    return new CedarlineException(
        FeedErrors.CONSUMER_NOT_READY,
        "shard [%s] has not logged consumer [%s]".formatted(replica.getShardId(), consumer.name()));
  }

  /** One commit can end hundreds of long polls, so they carry no events. */
  private static RangePage reportNewRecords(
      ShardReplica replica, HashRange range, EventFilter filter) {
    long firstSequence = filter.getFirstSequence();
    FeedState state = replica.getFeedState();
    return new RangePage(
        range,
        filter.positions(),
        List.of(),
        firstSequence,
        firstSequence < state.nextSequence(),
        state.isSnapshotPending(filter.consumer().registration()),
        null);
  }

  private CompletableFuture<RangePage> scanRange(
      ShardReplica replica, RangeRead read, HashRange range, EventFilter filter) {
    FeedState state = replica.getFeedState();
    return new EventScan(
            RenderingPage::read,
            replica,
            filter,
            read.maxEventCount(),
            read.maxByteCount(),
            renderer)
        .start()
        .thenApply(scan -> createPage(read, range, filter, scan, state))
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(FeedErrors.translateFailure(failure)));
  }

  /** A scan can exceed its bytes by its last event. On many shards at once, that has no bound. */
  private static RangePage createPage(
      RangeRead read, HashRange range, EventFilter filter, EventScan.Result scan, FeedState state) {
    boolean snapshotPending = state.isSnapshotPending(read.consumer().registration());
    List<FeedEvent> events = scan.events();
    long byteCount = events.stream().mapToLong(event -> event.json().length).sum();
    if (byteCount <= read.maxByteCount() || (events.size() == 1 && read.admitsLargeEvent())) {
      return new RangePage(
          range,
          filter.positions(),
          events,
          scan.nextSequence(),
          scan.nextSequence() < state.nextSequence(),
          snapshotPending,
          null);
    }
    FeedEvent last = events.getLast();
    RangePage.WithheldEvent withheld =
        events.size() == 1
            ? new RangePage.WithheldEvent(last.timestampMillis(), last.json().length)
            : null;
    return new RangePage(
        range,
        filter.positions(),
        List.copyOf(events.subList(0, events.size() - 1)),
        last.sequence(),
        true,
        snapshotPending,
        withheld);
  }
}
