package io.cedarline.cluster.byquery;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import io.cedarline.shardhost.write.StoredOutcomes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The tasks of one keyed request in {@code state}, oldest first. Restores make several of them. */
record KeyedTasks(List<Task> tasks, ClusterState state) {
  /** Throws a 422 if the key has only tasks with another {@code requestDigest}. */
  static KeyedTasks findTasks(ClusterState state, String keyText, String requestDigest) {
    List<Task> keyed =
        state.tasks().values().stream()
            .filter(task -> task.byQuery() != null && task.byQuery().requestKey() != null)
            .filter(task -> getKey(task).text().equals(keyText))
            .sorted(Comparator.comparingLong(Task::startMillis))
            .toList();
    List<Task> equal =
        keyed.stream().filter(task -> getKey(task).requestDigest().equals(requestDigest)).toList();
    if (equal.isEmpty() && !keyed.isEmpty()) {
      throw new CedarlineException(
          StoredOutcomes.KEY_REUSED,
          "idempotency key [%s] was already used for the different request of task [%s]"
              .formatted(keyText, keyed.getFirst().id()));
    }
    return new KeyedTasks(equal, state);
  }

  static RequestKey getKey(Task task) {
    return Objects.requireNonNull(Objects.requireNonNull(task.byQuery()).requestKey());
  }

  /**
   * Omits the tasks of copies under another name, unless they are among {@code indices}. Throws a
   * 422 if no task remains.
   */
  KeyedTasks omitOtherCopies(List<IndexMetadata> indices) {
    List<Task> remaining =
        tasks.stream().filter(task -> !getKey(task).renamed() || coversAny(task, indices)).toList();
    if (remaining.isEmpty()) {
      throw new CedarlineException(
          StoredOutcomes.KEY_REUSED,
          "the idempotency key belongs to task [%s] of an index that was restored under another name; use a new key"
              .formatted(tasks.getLast().id()));
    }
    return new KeyedTasks(remaining, state);
  }

  static boolean coversAny(Task task, List<IndexMetadata> indices) {
    return indices.stream().anyMatch(index -> getKey(task).indexUuids().contains(index.uuid()));
  }

  /** Returns whether some index of {@code task} lacks a change that the request asks for. */
  static boolean isUnfinished(Task task) {
    ByQueryState state = Objects.requireNonNull(task.byQuery());
    return state.awaitsRetry() || state.isStopped() || !task.isCompleted();
  }

  /**
   * Returns the task that answers a retry whose expression names {@code indices}. Separate restores
   * give each index a task of its own, and a finished one must not hide the others.
   */
  Task selectTask(List<IndexMetadata> indices) {
    List<Task> selected = selectTasks(indices);
    return selected.stream()
        .filter(KeyedTasks::isUnfinished)
        .max(Comparator.comparing(Task::isCompleted))
        .orElseGet(selected::getLast);
  }

  /**
   * Returns the tasks of {@code indices}, or else of any that exist. A task of a restored copy
   * yields to that of its source.
   */
  private List<Task> selectTasks(List<IndexMetadata> indices) {
    List<Task> selected = selectTasksOf(indices);
    if (selected.isEmpty()) {
      selected = selectTasksOf(List.copyOf(state.indices().values()));
    }
    return selected.isEmpty() ? List.of(tasks.getLast()) : selected;
  }

  private List<Task> selectTasksOf(List<IndexMetadata> indices) {
    Set<UUID> originalUuids = new HashSet<>();
    List<Task> selected = new ArrayList<>();
    // An imported task's start only tells the order of the restores.
    for (Task task :
        tasks.stream().sorted(Comparator.comparing(each -> getKey(each).renamed())).toList()) {
      Set<UUID> covered = listOriginalUuids(indices, getKey(task).indexUuids()::contains);
      if (originalUuids.addAll(covered)) {
        selected.add(task);
      }
    }
    return selected;
  }

  private static Set<UUID> listOriginalUuids(List<IndexMetadata> indices, Predicate<UUID> filter) {
    return indices.stream()
        .filter(index -> filter.test(index.uuid()))
        .map(IndexMetadata::findOriginalUuid)
        .collect(Collectors.toSet());
  }

  /**
   * Returns those of {@code indices} that replace an index of a task, from a backup that neither
   * holds that task nor began after its end, and so may lack its changes. Throws a 422 if that is
   * unknown.
   */
  List<IndexMetadata> listReplacements(List<IndexMetadata> indices) {
    Set<UUID> coveredUuids = new HashSet<>();
    tasks.forEach(task -> coveredUuids.addAll(getKey(task).indexUuids()));
    List<UUID> coveredOriginalUuids =
        indices.stream()
            .filter(index -> coveredUuids.contains(index.uuid()))
            .map(IndexMetadata::findOriginalUuid)
            .toList();
    return indices.stream()
        .filter(index -> index.restoreSource() != null && !coveredUuids.contains(index.uuid()))
        .filter(index -> lacksIndexOf(index.findOriginalUuid(), coveredOriginalUuids))
        .filter(index -> tasks.stream().noneMatch(task -> precedesBackup(task, index)))
        .filter(index -> succeedsTasks(index, coveredUuids))
        .toList();
  }

  /** A task can cover an index and its copies, which have the same {@code originalUuid}. */
  private boolean lacksIndexOf(UUID originalUuid, List<UUID> coveredOriginalUuids) {
    int coveredCount = Collections.frequency(coveredOriginalUuids, originalUuid);
    return tasks.stream()
        .anyMatch(
            task ->
                Collections.frequency(getKey(task).originalUuids(), originalUuid) > coveredCount);
  }

  /** The task of a partial restore lacks some of its indices, and its start is not the real one. */
  private boolean predatesTasks(IndexMetadata index) {
    return tasks.stream()
        .allMatch(
            task ->
                index.creationMillis() <= task.startMillis()
                    && getKey(task).indexUuids().size() == getKey(task).originalUuids().size());
  }

  /**
   * Returns whether the restore {@code index} follows those of {@code coveredUuids} that have its
   * original. Throws a 422 if their deletion has removed the evidence.
   */
  private boolean succeedsTasks(IndexMetadata index, Set<UUID> coveredUuids) {
    IndexMetadata.RestoreSource source = Objects.requireNonNull(index.restoreSource());
    List<IndexMetadata> relatives =
        state.indices().values().stream()
            .filter(other -> coveredUuids.contains(other.uuid()))
            .filter(other -> other.findOriginalUuid().equals(source.originalUuid()))
            .toList();
    if (coveredUuids.contains(source.indexUuid())
        || coveredUuids.contains(source.originalUuid())
        || relatives.stream().anyMatch(index::supersedes)) {
      return true;
    }
    if (!lacksIndexOf(
        source.originalUuid(), relatives.stream().map(IndexMetadata::findOriginalUuid).toList())) {
      return false;
    }
    if (predatesTasks(index)) {
      throw new CedarlineException(
          StoredOutcomes.KEY_REUSED,
          "the idempotency key belongs to task [%s], which ran on a deleted index with the same original as index [%s]; use a new key"
              .formatted(tasks.getLast().id(), index.name()));
    }
    return true;
  }

  /** Throws a 409 if a new task in {@code replacements} would apply {@code max_docs} again. */
  void rejectSharedLimit(List<IndexMetadata> replacements) {
    List<UUID> replacedUuids = replacements.stream().map(IndexMetadata::findOriginalUuid).toList();
    if (collectOriginalUuids().stream().anyMatch(uuid -> lacksIndexOf(uuid, replacedUuids))) {
      throw new CedarlineException(
          Task.CONFLICT,
          "index [%s] is from a backup without the changes of task [%s], which shares its [max_docs] with other indices; search for the documents that still need the change, and send a query for them with a new key"
              .formatted(replacements.getFirst().name(), tasks.getLast().id()));
    }
  }

  /** Only for a backup without tasks, whose start is by the clock of the machine that took it. */
  private static boolean precedesBackup(Task task, IndexMetadata index) {
    IndexMetadata.RestoreSource source = index.restoreSource();
    return source != null
        && !source.holdsTasks()
        && getKey(task).indexUuids().contains(source.indexUuid())
        && task.endMillis() != null
        && task.endMillis() < source.backupMillis()
        && !Objects.requireNonNull(task.byQuery()).awaitsRetry();
  }

  private Set<UUID> collectOriginalUuids() {
    Set<UUID> originalUuids = new HashSet<>();
    tasks.forEach(task -> originalUuids.addAll(getKey(task).originalUuids()));
    return originalUuids;
  }

  /**
   * Throws a 422 if an index of a task is gone without a restore that a task or {@code indices}
   * cover, and one of {@code indices} is new to the tasks, because their counts would then seem to
   * describe that one.
   */
  void rejectSuccessors(List<IndexMetadata> indices) {
    Set<UUID> originalUuids = collectOriginalUuids();
    Set<UUID> presentUuids = listOriginalUuids(indices, _ -> true);
    presentUuids.addAll(
        listOriginalUuids(
            List.copyOf(state.indices().values()),
            uuid -> tasks.stream().anyMatch(task -> getKey(task).indexUuids().contains(uuid))));
    if (presentUuids.containsAll(originalUuids)) {
      return;
    }
    for (IndexMetadata index : indices) {
      if (!originalUuids.contains(index.findOriginalUuid())) {
        throw new CedarlineException(
            StoredOutcomes.KEY_REUSED,
            "the idempotency key belongs to task [%s], which ran on an index that has been deleted, and not on index [%s]; use a new key"
                .formatted(tasks.getLast().id(), index.name()));
      }
    }
  }
}
