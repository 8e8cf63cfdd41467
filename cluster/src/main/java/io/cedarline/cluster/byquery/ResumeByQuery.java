package io.cedarline.cluster.byquery;

import io.cedarline.metadata.group.CommandTarget;
import io.cedarline.metadata.group.MetadataCommand;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.Checkpoint;
import io.cedarline.metadata.state.ByQueryState.Plan;
import io.cedarline.metadata.state.ByQueryState.Restoration;
import io.cedarline.metadata.state.ByQueryState.Scan;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.Credential;
import io.cedarline.metadata.state.Task;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a restored task that awaits a retry, with the options and the credential of that retry. */
record ResumeByQuery(
    String taskId,
    ByQueryState.Spec spec,
    double documentsPerSecond,
    @Nullable Credential credential)
    implements MetadataCommand {
  @Override
  public List<CommandTarget> listTargets(ClusterState state) {
    return List.of();
  }

  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    Task task = state.tasks().get(taskId);
    if (task == null || task.byQuery() == null || !task.byQuery().awaitsRetry()) {
      return state;
    }
    ByQueryCommands.checkCredential(state, credential);
    String credentialName = credential == null ? null : credential.name();
    ByQueryState restored = task.byQuery();
    Scan scan = Objects.requireNonNull(restored.scan());
    if (scan.plan().targets().stream()
        .anyMatch(target -> state.findIndex(target.indexUuid()).isEmpty())) {
      return state.toBuilder().putTask(Replay.abandonTask(task, false, epochMillis)).build();
    }
    ByQueryCommands.checkAdmission(state, false, epochMillis);
    scan.plan().targets().forEach(target -> MatchScanner.getIndex(state, target).requireOpen());
    Restoration restoration =
        new Restoration(scan.position(), restored.cancelled(), restored.result().failures(), true);
    ByQueryState resumed =
        new ByQueryState(
            KeyedTasks.getKey(task).withAge(0),
            restored.totalCount(),
            documentsPerSecond,
            false,
            restored.result().withFailures(List.of()),
            new Plan(
                spec, scan.plan().targets(), scan.plan().nowMillis(), credentialName, restoration),
            Checkpoint.INITIAL,
            null);
    return state.toBuilder()
        .putTask(
            ByQueryCommands.createRunningTask(
                taskId, task.type(), task.indexName(), resumed, epochMillis))
        .build();
  }
}
