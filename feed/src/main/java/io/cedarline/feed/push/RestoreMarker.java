package io.cedarline.feed.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ConsumerConfig.KeyedFeed;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.ResolutionScope.Cause;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A cursor without events in a sink, whose token identifies the consumer that delivers or skips the
 * restored events of {@code formerFeed}. It is stored before the first of them, so that another
 * restore finds it. Its position is above 1 once an operator's decision has moved it.
 *
 * @param stored the sink's answer for {@link #computeId}
 */
record RestoreMarker(ConsumerConfig consumer, KeyedFeed formerFeed, BatchResult stored) {
  private static final long FIRST_DECIDED_POSITION = 2;

  static FeedId computeId(FeedId formerFeed) {
    return new FeedId(hashUuid(formerFeed.indexUuid()), formerFeed.consumerUuid());
  }

  boolean isAbsent() {
    return getPosition() == 0;
  }

  /** Returns whether another restore may have delivered the events, and no decision covers that. */
  boolean needsDecision() {
    return isContested() && findDecision() == null;
  }

  /** A decision counts only if the events were in doubt. A former consumer's skip stays valid. */
  boolean skipsEvents() {
    Action decision = findDecision();
    return decision == null
        ? consumer.listFeeds().stream().anyMatch(feed -> hasToken(feed.id().consumerUuid(), true))
        : decision == Action.SKIP;
  }

  /** Returns the request that must succeed before a restored event is delivered or skipped. */
  Optional<AppendRequest> createClaim() {
    boolean isDecided = findDecision() != null;
    boolean isNeeded =
        isDecided ? !hasToken(consumer.uuid(), skipsEvents()) : isAbsent() && !isContested();
    long to = Math.max(getPosition() + 1, isDecided ? FIRST_DECIDED_POSITION : 0);
    SinkBatch batch =
        new SinkBatch(
            HashRange.ALL,
            0,
            getPosition(),
            to,
            List.of(),
            computeToken(consumer.uuid(), skipsEvents()));
    return isNeeded
        ? Optional.of(new AppendRequest(computeId(formerFeed.id()), List.of(batch)))
        : Optional.empty();
  }

  /** A former consumer counts as this one, because its cursor shows what it has delivered. */
  private boolean isContested() {
    return isAbsent()
        ? formerFeed.mayLackMarker()
        : consumer.listFeeds().stream().noneMatch(feed -> isHeldBy(feed.id().consumerUuid()));
  }

  private @Nullable Action findDecision() {
    return isContested() || (isHeldBy(consumer.uuid()) && getPosition() >= FIRST_DECIDED_POSITION)
        ? consumer.findResolutionAction(Cause.MISSING_CURSOR, HashRange.ALL)
        : null;
  }

  private long getPosition() {
    return stored.cursor().findMaximum().orElseThrow();
  }

  private boolean isHeldBy(UUID consumerUuid) {
    return hasToken(consumerUuid, false) || hasToken(consumerUuid, true);
  }

  private boolean hasToken(UUID consumerUuid, boolean isSkip) {
    return RangePositions.of(HashRange.ALL, computeToken(consumerUuid, isSkip))
        .equals(stored.tokens());
  }

  private static long computeToken(UUID consumerUuid, boolean isSkip) {
    UUID hash = hashUuid(consumerUuid);
    return (isSkip ? hash.getMostSignificantBits() : hash.getLeastSignificantBits()) >>> 1;
  }

  private static UUID hashUuid(UUID uuid) {
    return UUID.nameUUIDFromBytes(uuid.toString().getBytes(UTF_8));
  }
}
