package io.cedarline.metadata.fence;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.metadata.group.CommandTarget;
import io.cedarline.metadata.group.CommandTarget.Access;
import io.cedarline.metadata.group.ControllerCommand;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.group.MetadataCommand;
import io.cedarline.metadata.group.RecordKeyTimeBound;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.PendingFence;
import io.cedarline.metadata.state.WriteHistory;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The metadata commands that end pending fences. */
public final class FenceCommands {
  private FenceCommands() {}

  /**
   * Changes nothing. Like every command, it returns once no node holds a lease on an older state.
   */
  public record PublicationBarrier() implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return state;
    }
  }

  /** Records that the changes to an index up to {@code version} hold everywhere. */
  public record CompleteFence(UUID indexUuid, long version) implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return removeChanges(state, indexUuid, change -> change.stateVersion() <= version);
    }
  }

  /**
   * Records that every shard of an index has logged the fence {@code version}, which completes the
   * changes that await no search lease.
   */
  public record CompleteLoggedChanges(UUID indexUuid, long version) implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return removeChanges(
          state,
          indexUuid,
          change -> change.stateVersion() <= version && !change.awaitsSearchLeases());
    }
  }

  /** The operator's statement that the shards of an index which lack the fence serve no client. */
  public record OverrideFence(String indexName) implements MetadataCommand {
    @Override
    public List<CommandTarget> listTargets(ClusterState state) {
      // The override must not cover a change that became pending after the request.
      return Stream.concat(
              Stream.of(CommandTarget.ofWrite(CommandTarget.Type.INDEX_OR_ALIAS, indexName)),
              state.pendingFences().values().stream()
                  .filter(fence -> fence.indexName().equals(indexName))
                  .flatMap(fence -> fence.changes().stream())
                  .map(OverrideFence::createTarget))
          .toList();
    }

    private static CommandTarget createTarget(PendingFence.Change change) {
      CommandTarget.Type type =
          switch (change.type()) {
            case CONSUMER -> CommandTarget.Type.CONSUMER;
            case CREDENTIAL -> CommandTarget.Type.CREDENTIAL;
            default -> CommandTarget.Type.INDEX_OR_ALIAS;
          };
      return new CommandTarget(type, change.name(), Access.READ);
    }

    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      // A name cannot be used again while its deletion is pending, so it has one fence at most.
      Map.Entry<UUID, PendingFence> entry =
          state.pendingFences().entrySet().stream()
              .filter(each -> each.getValue().indexName().equals(indexName))
              .findFirst()
              .orElseThrow(
                  () ->
                      new CedarlineException(
                          ErrorType.RESOURCE_NOT_FOUND,
                          "index [" + indexName + "] has no pending fence"));
      // The shards of a deleted index can no longer report the times of their keys.
      ClusterState bounded =
          entry.getValue().deletedIndex() == null
              ? state
              : new RecordKeyTimeBound(
                      entry.getKey(), WriteHistory.computeKeyTimeLimit(epochMillis))
                  .apply(state, epochMillis);
      return new CompleteFence(entry.getKey(), entry.getValue().getVersion())
          .apply(bounded, epochMillis);
    }
  }

  private static ClusterState removeChanges(
      ClusterState state, UUID indexUuid, Predicate<PendingFence.Change> isComplete) {
    PendingFence fence = state.pendingFences().get(indexUuid);
    if (fence == null) {
      return state;
    }
    List<PendingFence.Change> remaining =
        fence.changes().stream().filter(isComplete.negate()).toList();
    ClusterStateBuilder builder = state.toBuilder().removePendingFence(indexUuid);
    if (fence.deletedIndex() != null
        && remaining.stream()
            .noneMatch(change -> change.type() == PendingFence.Type.INDEX_DELETION)) {
      // No state that passes the fence of the deletion names the index, so later changes hold
      // too.
      builder.removeShards(indexUuid);
    } else if (!remaining.isEmpty()) {
      builder.putPendingFence(
          indexUuid,
          new PendingFence(
              fence.indexName(), fence.deletedIndex(), remaining, fence.discardsKeys()));
    }
    return builder.build();
  }

  static void registerAll(MetadataClient metadata) {
    metadata.registerCommand(PublicationBarrier.class);
    metadata.registerCommand(CompleteFence.class);
    metadata.registerCommand(CompleteLoggedChanges.class);
    metadata.registerCommand(RecordKeyTimeBound.class);
    metadata.registerCommand(OverrideFence.class);
  }
}
