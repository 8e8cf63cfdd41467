package io.cedarline.cluster.byquery;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import io.cedarline.shardhost.write.StoredOutcomes;
import java.util.ArrayList;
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
   * Returns the tasks that answer a retry whose expression names {@code indices}: those of these
   * indices, or else of any that exist. A task of a restored copy yields to that of its source.
   */
  List<Task> selectTasks(List<IndexMetadata> indices) {
    List<Task> selected = selectTasksOf(indices);
    if (selected.isEmpty()) {
      selected = selectTasksOf(List.copyOf(state.indices().values()));
    }
    return selected.isEmpty() ? List.of(tasks.getLast()) : selected;
  }

  private List<Task> selectTasksOf(List<IndexMetadata> indices) {
    Set<UUID> originalUuids = new HashSet<>();
    List<Task> selected = new ArrayList<>();
    for (Task task : tasks) {
      Set<UUID> covered = listOriginalUuids(indices, getKey(task).indexUuids()::contains);
      if (originalUuids.addAll(covered)) {
        selected.add(task);
      }
    }
    return selected;
  }

  boolean hasIndex(Task task) {
    return getKey(task).indexUuids().stream().anyMatch(uuid -> state.findIndex(uuid).isPresent());
  }

  private static Set<UUID> listOriginalUuids(List<IndexMetadata> indices, Predicate<UUID> filter) {
    return indices.stream()
        .filter(index -> filter.test(index.uuid()))
        .map(IndexMetadata::findOriginalUuid)
        .collect(Collectors.toSet());
  }

  /**
   * Returns those of {@code indices} that replace an index of a task, from a backup that neither
   * holds that task nor began after its end, and so may lack its changes.
   */
  List<IndexMetadata> listReplacements(List<IndexMetadata> indices) {
    Set<UUID> coveredUuids = new HashSet<>();
    tasks.forEach(task -> coveredUuids.addAll(getKey(task).indexUuids()));
    Set<UUID> missingOriginalUuids = collectOriginalUuids();
    missingOriginalUuids.removeAll(listOriginalUuids(indices, coveredUuids::contains));
    return indices.stream()
        .filter(index -> missingOriginalUuids.contains(index.findOriginalUuid()))
        .filter(index -> tasks.stream().noneMatch(task -> precedesBackup(task, index)))
        .toList();
  }

  private static boolean precedesBackup(Task task, IndexMetadata index) {
    IndexMetadata.RestoreSource source = index.restoreSource();
    return source != null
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
   * Throws a 422 if an index of a task is gone without a restore, and one of {@code indices} is new
   * to the tasks, because their counts would then seem to describe that one.
   */
  void rejectSuccessors(List<IndexMetadata> indices) {
    Set<UUID> originalUuids = collectOriginalUuids();
    if (listOriginalUuids(List.copyOf(state.indices().values()), _ -> true)
        .containsAll(originalUuids)) {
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
