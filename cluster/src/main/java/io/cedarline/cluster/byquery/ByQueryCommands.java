package io.cedarline.cluster.byquery;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.metadata.group.CommandTarget;
import io.cedarline.metadata.group.ControllerCommand;
import io.cedarline.metadata.group.MetadataCommand;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.Checkpoint;
import io.cedarline.metadata.state.ByQueryState.Failure;
import io.cedarline.metadata.state.ByQueryState.Plan;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ByQueryState.Result;
import io.cedarline.metadata.state.ByQueryState.Target;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import io.cedarline.shardhost.write.StoredOutcomes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The metadata commands of by-query tasks. */
final class ByQueryCommands {
  static final List<Class<? extends MetadataCommand>> TYPES =
      List.of(
          StartByQuery.class, AdvanceByQuery.class, ControlByQuery.class, CompleteByQuery.class);

  /** Both limits bound the cluster state, which every node stores whole after each change. */
  private static final int MAX_RUNNING_COUNT = 32;

  private static final int MAX_KEYED_COUNT = 5_000;

  /** A task can span indices, and neither blocks nor ends with another operation on one. */
  private static final UUID NO_INDEX = new UUID(0, 0);

  private ByQueryCommands() {}

  /** Changes nothing if more than {@code earlierTaskCount} tasks have the same key. */
  record StartByQuery(
      String taskId, Task.Type type, String expression, ByQueryState initial, int earlierTaskCount)
      implements MetadataCommand {
    /** A late start is harmless, because its start sequences were read while the client waited. */
    @Override
    public List<CommandTarget> listTargets(ClusterState state) {
      return List.of();
    }

    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      RequestKey key = initial.requestKey();
      if (key != null
          && listKeyedTasks(state, key.text(), key.requestDigest()).size() > earlierTaskCount) {
        return state;
      }
      checkAdmission(state, key != null, epochMillis);
      return state.toBuilder()
          .putTask(
              new Task(
                  taskId,
                  type,
                  NO_INDEX,
                  expression,
                  0,
                  epochMillis,
                  computeProgress(initial),
                  null,
                  null,
                  initial))
          .build();
    }
  }

  /**
   * Adds the result of the current batch and records the next. Only the first successor of a
   * checkpoint counts.
   */
  record AdvanceByQuery(String taskId, Result increment, Checkpoint next)
      implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return updateRunningTask(
          state,
          taskId,
          (task, current) -> {
            if (next.number() != current.checkpoint().number() + 1) {
              return task;
            }
            ByQueryState advanced =
                current.withCheckpoint(
                    current.isStopped() ? current.checkpoint().createIdleSuccessor() : next,
                    increment);
            return task.withByQuery(advanced).withProgress(computeProgress(advanced));
          });
    }
  }

  /** Sets the throttle, or cancels the task if {@code documentsPerSecond} is null. */
  record ControlByQuery(String taskId, @Nullable Double documentsPerSecond)
      implements MetadataCommand {
    @Override
    public List<CommandTarget> listTargets(ClusterState state) {
      return List.of();
    }

    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return updateRunningTask(
          state,
          taskId,
          (task, current) ->
              task.withByQuery(
                  documentsPerSecond == null
                      ? current.withControls(current.documentsPerSecond(), true)
                      : current.withControls(documentsPerSecond, current.cancelled())));
    }
  }

  record CompleteByQuery(String taskId) implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return updateRunningTask(
          state,
          taskId,
          (task, last) -> {
            ByQueryState current = addUnseenConflicts(last);
            String phase =
                current.cancelled()
                    ? "cancelled"
                    : current.result().failures().isEmpty() ? "done" : "failed";
            return task.withByQuery(current.withoutPlan())
                .withProgress(
                    Task.Progress.of(
                        phase, phase.equals("done") ? 1 : task.progress().fraction(), 0, 0))
                .complete(epochMillis, null);
          });
    }
  }

  /**
   * After a complete scan, each match of the start that is not counted was edited or deleted. Only
   * a pinned plan has a total without later documents.
   */
  private static ByQueryState addUnseenConflicts(ByQueryState state) {
    Plan plan = Objects.requireNonNull(state.plan());
    long unseenCount = state.totalCount() - state.result().countDocuments();
    if (unseenCount <= 0 || state.isStopped() || plan.targets().getFirst().pin() == null) {
      return state;
    }
    Failure failure =
        Failure.of(
            plan.targets().stream().map(Target::indexName).collect(Collectors.joining(",")),
            null,
            new CedarlineException(
                ErrorType.VERSION_CONFLICT,
                "version conflict, %d matches were edited or deleted after the task started"
                    .formatted(unseenCount)));
    List<Failure> failures = plan.spec().abortsOnConflict() ? List.of(failure) : List.of();
    return state.withCheckpoint(
        state.checkpoint(), new Result(0, 0, unseenCount, 0, 0, 0, 0, failures));
  }

  private static ClusterState updateRunningTask(
      ClusterState state, String taskId, BiFunction<Task, ByQueryState, Task> updater) {
    Task task = state.tasks().get(taskId);
    if (task == null || task.isCompleted()) {
      return state;
    }
    Task updated = updater.apply(task, Objects.requireNonNull(task.byQuery()));
    return updated.equals(task) ? state : state.toBuilder().putTask(updated).build();
  }

  private static Task.Progress computeProgress(ByQueryState state) {
    double finishedCount = (double) state.result().countDocuments();
    return Task.Progress.of(
        "writing", Math.min(1, finishedCount / Math.max(1, state.totalCount())), 0, 0);
  }

  /** Lists the oldest first. Throws a 422 if one has another {@code requestDigest}. */
  static List<Task> listKeyedTasks(ClusterState state, String keyText, String requestDigest) {
    List<Task> tasks = new ArrayList<>();
    for (Task task : state.tasks().values()) {
      RequestKey key = task.byQuery() == null ? null : task.byQuery().requestKey();
      if (key != null && key.text().equals(keyText)) {
        if (!key.requestDigest().equals(requestDigest)) {
          throw new CedarlineException(
              StoredOutcomes.KEY_REUSED,
              "idempotency key [%s] was already used for the different request of task [%s]"
                  .formatted(keyText, task.id()));
        }
        tasks.add(task);
      }
    }
    tasks.sort(Comparator.comparingLong(Task::startMillis));
    return tasks;
  }

  /**
   * Returns those of {@code indices} that were restored to replace an index of {@code keyedTasks},
   * and so may lack their changes.
   */
  static List<IndexMetadata> listReplacements(List<Task> keyedTasks, List<IndexMetadata> indices) {
    Set<UUID> coveredUuids = new HashSet<>();
    Set<UUID> missingOriginalUuids = new HashSet<>();
    for (Task task : keyedTasks) {
      RequestKey key = Objects.requireNonNull(Objects.requireNonNull(task.byQuery()).requestKey());
      coveredUuids.addAll(key.indexUuids());
      missingOriginalUuids.addAll(key.originalUuids());
    }
    indices.stream()
        .filter(index -> coveredUuids.contains(index.uuid()))
        .forEach(index -> missingOriginalUuids.remove(index.findOriginalUuid()));
    return indices.stream()
        .filter(index -> missingOriginalUuids.contains(index.findOriginalUuid()))
        .toList();
  }

  /**
   * Throws a 422 if an index of {@code keyedTasks} is gone without a restore, and one of {@code
   * indices} is new to them, because their counts would then seem to describe that one.
   */
  static void rejectSuccessors(
      List<Task> keyedTasks, List<IndexMetadata> indices, ClusterState state) {
    Set<UUID> originalUuids = new HashSet<>();
    for (Task task : keyedTasks) {
      originalUuids.addAll(
          Objects.requireNonNull(Objects.requireNonNull(task.byQuery()).requestKey())
              .originalUuids());
    }
    Set<UUID> existingUuids = new HashSet<>();
    state.indices().values().forEach(index -> existingUuids.add(index.findOriginalUuid()));
    for (IndexMetadata index : indices) {
      if (!originalUuids.contains(index.findOriginalUuid())
          && !existingUuids.containsAll(originalUuids)) {
        throw new CedarlineException(
            StoredOutcomes.KEY_REUSED,
            "the idempotency key belongs to task [%s], which ran on an index that has been deleted, and not on index [%s]; use a new key"
                .formatted(keyedTasks.getLast().id(), index.name()));
      }
    }
  }

  static void checkAdmission(ClusterState state, boolean hasKey, long epochMillis) {
    if (state.featureLevel() < FeatureLevel.THIRD) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "by-query tasks require feature level %d, but the cluster is at level %d"
              .formatted(FeatureLevel.THIRD, state.featureLevel()));
    }
    Collection<Task> tasks = state.tasks().values();
    if (tasks.stream().filter(task -> task.byQuery() != null && !task.isCompleted()).count()
        >= MAX_RUNNING_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED,
          "%d by-query tasks are running; retry later, or cancel one".formatted(MAX_RUNNING_COUNT));
    }
    if (hasKey
        && tasks.stream().filter(task -> task.answersRetries(epochMillis)).count()
            >= MAX_KEYED_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED,
          "%d by-query tasks with an [Idempotency-Key] are within [index.idempotency.retention]; retry later, or use [_bulk]"
              .formatted(MAX_KEYED_COUNT));
    }
  }
}
