package io.cedarline.cluster.byquery;

import io.cedarline.cluster.byquery.ExportedTask.Progress;
import io.cedarline.metadata.state.ByQueryState.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One keyed task in the backup of one index. It maps to JSON, from feature level 4.
 *
 * @param contained whether the task had completed before the first page of the index was read
 * @param task as it was after the last page; it has a progress only if a replay can finish it
 */
public record BackupEntry(boolean contained, ExportedTask task) {
  /**
   * {@code before} was read before the first page of an index, and {@code after} after its last.
   */
  public static List<BackupEntry> createEntries(
      List<ExportedTask> before, List<ExportedTask> after) {
    Map<String, ExportedTask> firstById =
        before.stream().collect(Collectors.toMap(ExportedTask::id, Function.identity()));
    long overlapCount =
        after.stream().filter(task -> !isContained(firstById.get(task.id()))).count();
    return after.stream()
        .map(
            last -> {
              ExportedTask first = firstById.get(last.id());
              return new BackupEntry(
                  isContained(first),
                  last.withProgress(findProgress(first, last, overlapCount == 1)));
            })
        .toList();
  }

  private static boolean isContained(@Nullable ExportedTask first) {
    return first != null && first.completed();
  }

  /**
   * A replay writes every untouched match up to the task's position. The pages can be older than
   * the start of a task that {@code first} lacks. They can also lack the edit for which a task
   * skipped a match, so its replay could exceed {@code max_docs} or preempt that of another task.
   */
  private static @Nullable Progress findProgress(
      @Nullable ExportedTask first, ExportedTask last, boolean isOnlyOverlap) {
    Progress start = first == null ? null : first.progress();
    if (start == null || !isOnlyOverlap) {
      return null;
    }
    Progress end = last.progress();
    if (end != null && end.position().equals(start.position())) {
      return end;
    }
    if (start.hasDocumentLimit()) {
      return null;
    }
    if (!last.completed()) {
      return end;
    }
    return last.cancelled() || !last.result().failures().isEmpty()
        ? null
        : new Progress(
            start.plan(), start.scanOrder(), Checkpoint.startTarget(0, start.scanOrder().size()));
  }

  /**
   * Returns the entries of {@code indexUuid}, with one for each task on it that only other indices
   * of the backup know, because it started after this index was read.
   */
  public static List<BackupEntry> completeEntries(
      UUID indexUuid, Map<UUID, List<BackupEntry>> entriesByIndex) {
    List<BackupEntry> entries = entriesByIndex.getOrDefault(indexUuid, List.of());
    Set<String> knownIds = entries.stream().map(each -> each.task.id()).collect(Collectors.toSet());
    Map<String, BackupEntry> missingById = new HashMap<>();
    entriesByIndex.values().stream()
        .flatMap(List::stream)
        .map(BackupEntry::task)
        .filter(task -> !knownIds.contains(task.id()) && task.indexUuids().contains(indexUuid))
        .forEach(
            task -> missingById.put(task.id(), new BackupEntry(false, task.withProgress(null))));
    return Stream.concat(entries.stream(), missingById.values().stream()).toList();
  }
}
