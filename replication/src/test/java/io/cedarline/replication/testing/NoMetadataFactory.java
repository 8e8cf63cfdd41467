package io.cedarline.replication.testing;

import io.cedarline.common.id.ShardId;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.replication.StateMachine;
import io.cedarline.replication.StateMachineFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The metadata factory of a test cluster, which has no metadata group. */
final class NoMetadataFactory implements StateMachineFactory {
  @Override
  public List<ShardId> recover(List<ShardId> hostedShards) {
    if (!hostedShards.isEmpty()) {
      throw createFailure();
    }
    return List.of();
  }

  @Override
  public CompletableFuture<StateMachine> open(ReplicatedGroup group) {
    throw createFailure();
  }

  @Override
  public void installCopy(ShardId shardId, Path directory) {
    throw createFailure();
  }

  @Override
  public void delete(ShardId shardId) {
    throw createFailure();
  }

  private static RuntimeException createFailure() {
    return new UnsupportedOperationException("a test cluster has no metadata group");
  }
}
