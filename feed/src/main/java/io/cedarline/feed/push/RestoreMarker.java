package io.cedarline.feed.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.SinkClient;
import io.cedarline.shard.consumer.CursorResolution.Action;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A cursor without events in a sink, whose token identifies the consumer that delivers the restored
 * events of {@code formerFeed}. It is stored before the first of them, so that another restore
 * finds it.
 */
record RestoreMarker(ConsumerConfig consumer, FeedId formerFeed, SinkClient sinkClient) {
  /** Completes with false if another restore holds the marker, and no resolution overrides it. */
  CompletableFuture<Boolean> tryAcquire() {
    return storeToken(0)
        .thenCompose(
            result -> {
              if (isOwn(result)) {
                return CompletableFuture.completedFuture(true);
              }
              Action action = consumer.findResolutionAction();
              return action == Action.REPLAY || action == Action.SKIP
                  ? storeToken(result.cursor().findMaximum().orElseThrow()).thenApply(_ -> true)
                  : CompletableFuture.completedFuture(false);
            });
  }

  /** A former consumer counts as this one, because its cursor shows what it has delivered. */
  private boolean isOwn(BatchResult result) {
    return consumer.listFeeds().stream()
        .map(feed -> RangePositions.of(HashRange.ALL, computeToken(feed.id().consumerUuid())))
        .anyMatch(token -> token.equals(result.tokens()));
  }

  private CompletableFuture<BatchResult> storeToken(long position) {
    FeedId markerId = new FeedId(hashUuid(formerFeed.indexUuid()), formerFeed.consumerUuid());
    SinkBatch batch =
        new SinkBatch(
            HashRange.ALL, 0, position, position + 1, List.of(), computeToken(consumer.uuid()));
    return sinkClient
        .append(
            Objects.requireNonNull(consumer.sink()), new AppendRequest(markerId, List.of(batch)))
        .thenApply(List::getFirst);
  }

  private static long computeToken(UUID consumerUuid) {
    return hashUuid(consumerUuid).getLeastSignificantBits() >>> 1;
  }

  private static UUID hashUuid(UUID uuid) {
    return UUID.nameUUIDFromBytes(uuid.toString().getBytes(UTF_8));
  }
}
