package io.cedarline.feed;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig.KeyedFeed;
import io.cedarline.feed.FeedTimeline.EpochMatch;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which restored events a cursor from before the restore may skip. */
public record RestoredBacklog(ConsumerConfig consumer) {
  /**
   * Returns the former feeds whose events may have been restored. An event of an earlier feed must
   * have been in the backlog of each later one.
   */
  public List<KeyedFeed> listSourceFeeds() {
    return consumer.formerFeeds().reversed().stream().takeWhile(KeyedFeed::hasBacklog).toList();
  }

  /**
   * Returns the positions in {@code feed} below which restored events are skipped. Throws a 400 if
   * the cursor follows other events than the backup's, and a 409 if that is unknown and {@code
   * action} is null.
   *
   * @param isDelivering whether the consumer has already received events since the restore
   */
  public RangePositions verifyCursor(
      KeyedFeed feed,
      RangePositions positions,
      RangePositions epochIds,
      @Nullable Action action,
      boolean isDelivering) {
    RangePositions verified = positions;
    for (FeedTimeline timeline : feed.timelines()) {
      Set<EpochMatch> matches = timeline.compareEpochs(positions, epochIds);
      if (matches.contains(EpochMatch.DIFFERENT)) {
        throw new CedarlineException(
            FeedErrors.INVALID_CURSOR,
            "the cursor of former consumer [%s] follows other events than those of the backup, as after a start from old disks; %s"
                .formatted(
                    feed.id().consumerUuid(),
                    consumer.sink() == null
                        ? "read without a cursor to get all restored events"
                        : "restore a backup of the sink from before that, or set another sink"));
      }
      if (matches.contains(EpochMatch.MISSING)
          || (matches.contains(EpochMatch.LATER)
              && questionsLaterEpoch(feed, timeline, isDelivering))) {
        if (action == null) {
          throw createUnverifiedError(feed, matches.contains(EpochMatch.MISSING));
        }
        if (action == Action.REPLAY) {
          verified = RangePositions.of(timeline.range(), 0).fillGaps(verified);
        }
      }
    }
    return verified;
  }

  /**
   * Without a backlog, no answer changes what is delivered: the question only reveals a gap before
   * the backup. That is settled by the first delivery, also one by release 0.4.0.
   */
  private boolean questionsLaterEpoch(KeyedFeed feed, FeedTimeline timeline, boolean isDelivering) {
    return isDelivering
        ? listSourceFeeds().contains(feed)
            && timeline.hasRecordsFrom(feed.backlogStart(), timeline.range())
        : timeline.endSequence() > timeline.startSequence();
  }

  private CedarlineException createUnverifiedError(KeyedFeed feed, boolean lacksEpoch) {
    String alternative =
        listSourceFeeds().contains(feed)
            ? "send %s, which can repeat events"
                .formatted(Action.REPLAY.formatRequest(consumer.name()))
            : "it can lack events that were not restored, so create it again with a snapshot";
    return new CedarlineException(
        CursorResolution.UNVERIFIED_CURSOR,
        ("the cursor of former consumer [%s] %s, so the backup cannot show which of its events the"
             + " consumer has received. If the source never started from old disks and the cursor"
             + " was not edited, send %s. Otherwise %s")
            .formatted(
                feed.id().consumerUuid(),
                lacksEpoch ? "has no epoch or token" : "is from a leader elected after the backup",
                Action.ADOPT.formatRequest(consumer.name()),
                alternative));
  }
}
