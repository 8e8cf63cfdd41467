package io.cedarline.distributedsearch;

import io.cedarline.metadata.fence.Fences;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.group.Resolved;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The fences of a cluster whose nodes share one state, so that none is ever stale. */
record AbsentFences(MetadataClient metadata) implements Fences {
  @Override
  public void checkLocalFence(UUID indexUuid, long stateVersion) {}

  @Override
  public CompletableFuture<Void> catchUp(
      List<UUID> indexUuids, long refusedVersion, Deadline deadline) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> awaitWriteHandover(
      ClusterState state, String name, Deadline deadline) {
    throw new UnsupportedOperationException("awaitWriteHandover");
  }

  @Override
  public <T> CompletableFuture<Resolved<T>> resolveForRead(
      Function<ClusterState, T> lookup, Function<T, List<UUID>> indicesOfResult) {
    return metadata.resolveWithState(lookup);
  }

  @Override
  public <T> CompletableFuture<Resolved<T>> resolveForWrite(
      Function<ClusterState, T> lookup, Function<T, List<UUID>> indicesOfResult) {
    throw new UnsupportedOperationException("resolveForWrite");
  }

  @Override
  public CompletableFuture<?> confirmCredentials() {
    throw new UnsupportedOperationException("confirmCredentials");
  }
}
