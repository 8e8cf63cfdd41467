package io.cedarline.cluster.byquery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.metadata.group.CommandTarget;
import io.cedarline.metadata.group.MetadataCommand;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.Checkpoint;
import io.cedarline.metadata.state.ByQueryState.Pin;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ByQueryState.Result;
import io.cedarline.metadata.state.ByQueryState.Scan;
import io.cedarline.metadata.state.ByQueryState.Target;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the keyed tasks of a backup as completed tasks of the restored indices. One whose changes
 * the backup may lack awaits a retry with its key. A repetition of the command changes nothing.
 *
 * @param entries include every entry of the restore for each of their tasks
 */
public record ImportByQuery(List<Entry> entries) implements MetadataCommand {
  public ImportByQuery {
    entries = List.copyOf(Objects.requireNonNull(entries, "[entries] is missing"));
  }

  /**
   * One task in the indices whose backups hold the same state of it.
   *
   * @param indexUuids the restored indices
   * @param renamed whether one of them has another name than in the backup
   * @param contained whether the task had completed before the first page of each index was read
   * @param task as it was after the last page
   */
  public record Entry(
      List<UUID> indexUuids, boolean renamed, boolean contained, ExportedTask task) {
    public Entry {
      indexUuids = List.copyOf(Objects.requireNonNull(indexUuids, "[indexUuids] is missing"));
      if (indexUuids.isEmpty()) {
        throw new IllegalArgumentException("[indexUuids] is empty");
      }
      Objects.requireNonNull(task, "[task] is missing");
    }
  }

  /** The indices of a backup are read one after another, so their entries of a task can differ. */
  private static final Comparator<ExportedTask> AGE_ORDER =
      Comparator.comparing(ExportedTask::completed)
          .thenComparingLong(
              task -> task.progress() == null ? 0 : task.progress().position().number());

  @Override
  public List<CommandTarget> listTargets(ClusterState state) {
    return List.of();
  }

  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    Map<String, List<Entry>> entriesByTask =
        entries.stream()
            .collect(
                Collectors.groupingBy(
                    entry -> entry.task.id(), LinkedHashMap::new, Collectors.toList()));
    ClusterStateBuilder builder = state.toBuilder();
    for (List<Entry> group : entriesByTask.values()) {
      Entry first = group.getFirst();
      UUID seed =
          UUID.nameUUIDFromBytes((first.task.id() + first.indexUuids.getFirst()).getBytes(UTF_8));
      String taskId = Long.toString(seed.getMostSignificantBits() >>> 1);
      if (!state.tasks().containsKey(taskId)) {
        builder.putTask(createTask(taskId, group, state, epochMillis));
      }
    }
    return builder.build();
  }

  private static IndexMetadata getIndex(ClusterState state, UUID indexUuid) {
    IndexMetadata index =
        state
            .findIndex(indexUuid)
            .orElseThrow(() -> LeaderDirectory.createUnknownIndexError(indexUuid));
    if (!index.restoring()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "index [%s] is not being restored".formatted(index.name()));
    }
    return index;
  }

  /** The retention starts again, as that of the restored outcomes has not passed meanwhile. */
  private static Task createTask(
      String taskId, List<Entry> group, ClusterState state, long epochMillis) {
    ExportedTask latest = group.stream().map(Entry::task).max(AGE_ORDER).orElseThrow();
    List<IndexMetadata> indices =
        group.stream()
            .flatMap(entry -> entry.indexUuids.stream())
            .map(uuid -> getIndex(state, uuid))
            .toList();
    List<Entry> incomplete = group.stream().filter(entry -> !entry.contained).toList();
    // The counts and the position are those of all indices, so only all of them can continue.
    Scan scan =
        incomplete.isEmpty() || indices.size() < latest.indexUuids().size()
            ? null
            : createScan(latest, incomplete, state);
    Result result =
        incomplete.isEmpty() || scan != null
            ? latest.result()
            : latest.result().addResult(Replay.createRefusal(latest.expression()));
    ByQueryState restored =
        new ByQueryState(
            new RequestKey(
                latest.keyText(),
                IndexMetadata.getUuids(indices),
                latest.originalUuids(),
                latest.requestDigest(),
                latest.retentionMillis(),
                0,
                latest.renamed() || group.stream().anyMatch(Entry::renamed)),
            latest.totalCount(),
            -1,
            latest.cancelled(),
            result,
            null,
            Checkpoint.INITIAL,
            scan);
    return new Task(
        taskId,
        latest.type(),
        ByQueryCommands.NO_INDEX,
        latest.expression(),
        0,
        epochMillis - latest.durationMillis(),
        scan == null
            ? ByQueryCommands.computeFinalProgress(restored)
            : Task.Progress.of("restored", 0, 0, 0),
        epochMillis,
        scan == null
            ? null
            : "the backup may lack changes of this task; repeat its request with its key to finish"
                + " it",
        restored);
  }

  /** With {@code max_docs}, the task must not have advanced between its indices either. */
  private static boolean canReplay(Entry entry, ExportedTask.Progress latest) {
    ExportedTask.Progress progress = entry.task.progress();
    return progress != null
        && (!latest.hasDocumentLimit() || progress.position().equals(latest.position()));
  }

  /** Returns null unless every entry can be replayed. */
  private static @Nullable Scan createScan(
      ExportedTask latest, List<Entry> incomplete, ClusterState state) {
    ExportedTask.Progress progress = latest.progress();
    if (progress == null || !incomplete.stream().allMatch(entry -> canReplay(entry, progress))) {
      return null;
    }
    Checkpoint position = progress.position();
    List<Target> targets = new ArrayList<>();
    Checkpoint end = null;
    for (int i = 0; i < progress.scanOrder().size(); i++) {
      Target target = restoreTarget(progress.scanOrder().get(i), incomplete, state);
      if (i == position.targetIndex()) {
        end =
            target == null
                ? Checkpoint.startTarget(0, targets.size())
                : position.withNumberAndTarget(0, targets.size());
      }
      if (target != null) {
        targets.add(target);
      }
    }
    return new Scan(
        progress.plan().withTargets(targets),
        end == null ? Checkpoint.startTarget(0, targets.size()) : end,
        true);
  }

  /** A restore keeps the sequence numbers of documents, and continues above all of the source's. */
  private static @Nullable Target restoreTarget(
      UUID sourceUuid, List<Entry> entries, ClusterState state) {
    for (Entry entry : entries) {
      for (Target source : Objects.requireNonNull(entry.task.progress()).plan().targets()) {
        if (source.indexUuid().equals(sourceUuid)) {
          // An entry with a target belongs to the backup of that index alone.
          IndexMetadata index = getIndex(state, entry.indexUuids.getFirst());
          Pin pin = Objects.requireNonNull(source.pin());
          IndexDefinition pinned = Objects.requireNonNull(pin.definition());
          return new Target(
              index.uuid(),
              index.name(),
              source.startSequences(),
              pin.withDefinition(
                  new IndexDefinition(
                      index.name(),
                      index.uuid(),
                      index.definition().version(),
                      index.definition().generation(),
                      pinned.settingsJson(),
                      pinned.mappingsJson())));
        }
      }
    }
    return null;
  }
}
