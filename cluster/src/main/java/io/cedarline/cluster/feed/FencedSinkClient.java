package io.cedarline.cluster.feed;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import io.cedarline.metadata.fence.Fences;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Sends only what the node's current state allows, if no local fence refuses that state. An event
 * that follows a fence in the log therefore never reaches a paused, replaced or deleted sink.
 * Thread-safe.
 */
record FencedSinkClient(SinkClient client, MetadataClient metadata, Fences fences, Clock clock)
    implements SinkClient {
  @Override
  public CompletableFuture<List<BatchResult>> append(
      SinkConfig sink, AppendRequest request, int timeoutFactor) {
    ClusterState state = metadata.getState();
    UUID consumerUuid = request.feed().consumerUuid();
    Optional<ConsumerConfig> sender =
        state.consumers().values().stream()
            .filter(
                consumer ->
                    consumer.listFeeds().stream()
                        .anyMatch(feed -> feed.id().consumerUuid().equals(consumerUuid)))
            .findFirst();
    UUID indexUuid = sender.map(ConsumerConfig::indexUuid).orElse(request.feed().indexUuid());
    try {
      fences.checkLocalFence(indexUuid, state.version());
    } catch (CedarlineException _) {
      return fences
          .catchUp(
              indexUuid, state.version(), Deadline.after(clock, MetadataClient.RESOLVE_TIMEOUT))
          .thenCompose(_ -> createRefusal());
    }
    boolean allowed =
        sender.filter(consumer -> !consumer.paused() && sink.equals(consumer.sink())).isPresent();
    return allowed ? client.append(sink, request, timeoutFactor) : createRefusal();
  }

  /** The publisher tries again, with the consumers of the newer state. */
  private static CompletableFuture<List<BatchResult>> createRefusal() {
    return CompletableFuture.failedFuture(
        new CedarlineException(
            ErrorType.STALE_METADATA, "the cluster state changed during the delivery"));
  }
}
