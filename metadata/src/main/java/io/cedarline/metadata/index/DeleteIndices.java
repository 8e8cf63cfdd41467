package io.cedarline.metadata.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.metadata.group.CommandTarget;
import io.cedarline.metadata.group.CommandTarget.Access;
import io.cedarline.metadata.group.MetadataCommand;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.IndexNames;
import io.cedarline.metadata.state.PendingFence;
import io.cedarline.metadata.state.Task;
import java.util.List;

/**
 * Deletes all the indices that {@code expression} names, or none, and fails their tasks. It skips a
 * name whose deletion is pending, because a 404 would claim that the deletion holds.
 */
public record DeleteIndices(
    String expression,
    boolean ignoreUnavailable,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean discardsKeys)
    implements MetadataCommand {

  static final ErrorType INDEX_IN_USE = new ErrorType(409, "resource_in_use_exception");

  public DeleteIndices(String expression, boolean ignoreUnavailable) {
    this(expression, ignoreUnavailable, false);
  }

  @Override
  public List<CommandTarget> listTargets(ClusterState state) {
    return CommandTarget.ofExpression(expression, Access.WRITE);
  }

  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    List<String> allParts = List.of(expression.split(",", -1));
    List<String> parts =
        allParts.stream()
            .filter(part -> !state.hasPendingChange(PendingFence.Type.INDEX_DELETION, part))
            .toList();
    String remaining = String.join(",", parts);
    if (parts.size() < allParts.size() && IndexNames.resolveAll(state, remaining, true).isEmpty()) {
      // The deletions of the other names in a repeated request may have completed already.
      return state;
    }
    ClusterStateBuilder builder = state.toBuilder();
    for (IndexMetadata index : IndexNames.resolveConcrete(state, remaining, ignoreUnavailable)) {
      List<String> consumers =
          state.getConsumers(index.uuid()).stream().map(ConsumerConfig::name).toList();
      if (!consumers.isEmpty()) {
        throw new CedarlineException(
            INDEX_IN_USE,
            "index [%s] has the feed consumers %s; delete them first"
                .formatted(index.name(), consumers));
      }
      removeIndex(state, builder, index, epochMillis);
    }
    return AliasConsumers.recordMissedAliases(state, builder.build());
  }

  /**
   * Removes {@code index} from {@code builder}, and fails the tasks that it has in {@code state}.
   */
  public static void removeIndex(
      ClusterState state, ClusterStateBuilder builder, IndexMetadata index, long epochMillis) {
    builder.removeIndex(index);
    for (Task task : state.getRunningTasks(index.uuid())) {
      builder.putTask(task.complete(epochMillis, "index [" + index.name() + "] was deleted"));
    }
  }
}
