package io.cedarline.metadata.task;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.group.GroupReports;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.ShardRouter;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.Task;
import io.cedarline.shard.ShardStatus;
import io.cedarline.shard.command.ShardCommand;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds a generation on every shard, logs one decision in the metadata group, and then has every
 * shard finish or abort. No shard is told either before the decision is committed.
 */
final class RolloverRunner implements TaskRunner {
  /** Lets the switch reach every node, and searches of the old generation end. */
  private static final Duration SWITCH_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(30);

  /** The share of the build in the task's progress. */
  private static final double BUILD_WEIGHT = 0.9;

  /** Replaces the phase while an unfinished shard has a voter that is short of disk space. */
  private static final String DISK_WAIT_PHASE = "waiting_for_disk_space";

  private final Clock clock;
  private final ShardRouter router;
  private final BiFunction<IndexMetadata, Deadline, CompletableFuture<Integer>> refresher;
  private final CommandPacer pacer;

  private @Nullable Deadline gracePeriodEnd;
  private @Nullable CompletableFuture<Void> abort;
  private @Nullable CompletableFuture<Integer> refresh;

  RolloverRunner(
      Clock clock,
      ShardRouter router,
      CommandPacer pacer,
      BiFunction<IndexMetadata, Deadline, CompletableFuture<Integer>> refresher) {
    this.clock = clock;
    this.router = router;
    this.refresher = refresher;
    this.pacer = pacer;
  }

  @Override
  public Step advance(Task task, ClusterState state, GroupReports reports) {
    IndexMetadata index = state.findIndex(task.indexUuid()).orElseThrow();
    List<ShardRoute> routes = state.getRoutes(task.indexUuid());
    if (task.error() != null) {
      return abortShards(task, routes.size());
    }
    return index.definition().generation() == task.target()
        ? finishShards(task, index, routes, reports)
        : buildShards(task, Objects.requireNonNull(index.pendingDefinition()), routes, reports);
  }

  private Step buildShards(
      Task task, IndexDefinition definition, List<ShardRoute> routes, GroupReports reports) {
    int readyCount = 0;
    double builtSum = 0;
    boolean waitsForDisk = false;
    for (ShardRoute route : routes) {
      Optional<ShardStatus> leader = reports.findLeaderStatus(route.shardId());
      if (leader.isEmpty()) {
        continue;
      }
      if (findBuild(leader.get(), task).isEmpty()) {
        pacer.send(route.shardId(), new ShardCommand.BeginRollover(definition));
        continue;
      }
      List<Optional<ShardStatus.Rollover>> builds =
          reports.getReplicas(route.shardId()).stream()
              .filter(entry -> route.membership().isVoter(entry.replica().replicaId()))
              .flatMap(entry -> Optional.ofNullable(entry.shard()).stream())
              .map(status -> findBuild(status, task))
              .toList();
      Optional<String> failure =
          builds.stream()
              .flatMap(build -> build.map(ShardStatus.Rollover::failure).stream())
              .findFirst();
      if (failure.isPresent()) {
        return new Step(
            task.progress(),
            new TaskCommands.DecideRollover(task.id(), task.target(), failure.get()));
      }
      builtSum +=
          builds.stream()
              .mapToDouble(build -> build.map(ShardStatus.Rollover::progress).orElse(0.0))
              .min()
              .orElse(0);
      if (builds.size() >= route.membership().getQuorumSize()
          && !isSearchReplicaBuilding(route, task, reports)
          && builds.stream()
              .allMatch(build -> build.filter(ShardStatus.Rollover::ready).isPresent())) {
        readyCount++;
      } else {
        waitsForDisk |= leader.get().diskLow();
      }
    }
    Task.Progress progress =
        createProgress(
            task,
            waitsForDisk ? DISK_WAIT_PHASE : "building",
            BUILD_WEIGHT * builtSum / routes.size(),
            readyCount,
            routes.size());
    return readyCount < routes.size()
        ? Step.continueAt(progress)
        : new Step(progress, new TaskCommands.DecideRollover(task.id(), task.target(), null));
  }

  /** A switch before a serving search replica is ready would move its searches to the voters. */
  private static boolean isSearchReplicaBuilding(
      ShardRoute route, Task task, GroupReports reports) {
    return reports.getReplicas(route.shardId()).stream()
        .filter(entry -> route.membership().isSearchReplica(entry.replica().replicaId()))
        .flatMap(entry -> Optional.ofNullable(entry.shard()).stream())
        .filter(status -> status.searchable() && !status.diskLow())
        .anyMatch(
            status ->
                findBuild(status, task)
                    .filter(build -> build.ready() || build.failure() != null)
                    .isEmpty());
  }

  /** A lower fraction is not recorded, and must not hide a new phase after a build is discarded. */
  private static Task.Progress createProgress(
      Task task, String phase, double fraction, int completedShardCount, int shardCount) {
    Task.Progress stored = task.progress();
    return Task.Progress.of(
        phase,
        phase.equals(stored.phase()) ? fraction : Math.max(fraction, stored.fraction()),
        completedShardCount,
        shardCount);
  }

  private static Optional<ShardStatus.Rollover> findBuild(ShardStatus status, Task task) {
    return Optional.ofNullable(status.rollover())
        .filter(build -> build.generation() == task.target());
  }

  private Step finishShards(
      Task task, IndexMetadata index, List<ShardRoute> routes, GroupReports reports) {
    if (gracePeriodEnd == null) {
      gracePeriodEnd = Deadline.after(clock, SWITCH_GRACE_PERIOD);
    }
    int finishedCount = 0;
    boolean waitsForDisk = false;
    for (ShardRoute route : routes) {
      ShardId shardId = route.shardId();
      ShardStatus leader = reports.findLeaderStatus(shardId).orElse(null);
      if (leader == null || !gracePeriodEnd.hasPassed()) {
        continue;
      }
      if (leader.generation() < task.target()) {
        // A shard that began the rollover late has missed the earlier changes of the definition.
        pacer.sendInOrder(
            shardId,
            List.of(
                new ShardCommand.UpdateDefinition(index.definition()),
                new ShardCommand.FinishRollover((int) task.target())));
      } else if (!leader.cleanupPending()) {
        finishedCount++;
      } else {
        waitsForDisk |= leader.diskLow();
      }
    }
    double fraction = BUILD_WEIGHT + (1 - BUILD_WEIGHT) * finishedCount / routes.size();
    String phase = waitsForDisk ? DISK_WAIT_PHASE : "switching";
    return finishedCount < routes.size() || !haveFormerLeasesEnded(index)
        ? Step.continueAt(createProgress(task, phase, fraction, finishedCount, routes.size()))
        : Step.complete(task, Task.Progress.of("done", 1, finishedCount, routes.size()));
  }

  /**
   * A replica that has missed the finish holds a lease under the old generation's staleness bound.
   * If the rollover lowers that bound or changes what matches, a refresh replaces the lease or
   * waits until it has expired.
   */
  private boolean haveFormerLeasesEnded(IndexMetadata index) {
    IndexDefinition former = Objects.requireNonNull(index.pendingDefinition());
    IndexSettings settings = index.parseSettings();
    if (index.computeLongestStaleness().equals(settings.getMaxStaleness())
        && former.mappingsJson().equals(index.definition().mappingsJson())
        && settings.hasSameAnalysis(IndexSettings.fromJson(former.settingsJson()))) {
      return true;
    }
    if (refresh == null || refresh.isCompletedExceptionally()) {
      refresh = refresher.apply(index, Deadline.after(clock, REFRESH_TIMEOUT));
    }
    return refresh.state() == CompletableFuture.State.SUCCESS;
  }

  /** Reports cannot show that a late begin command is fenced off, so every shard must answer. */
  private Step abortShards(Task task, int shardCount) {
    if (abort == null || abort.isCompletedExceptionally()) {
      ShardCommand command = new ShardCommand.AbortRollover((int) task.target());
      abort = router.executeCommand(task.indexUuid(), HashRange.ALL, command, ABORT_TIMEOUT);
    }
    double fraction = task.progress().fraction();
    return abort.state() == CompletableFuture.State.SUCCESS
        ? Step.complete(task, Task.Progress.of("aborted", fraction, shardCount, shardCount))
        : Step.continueAt(Task.Progress.of("aborting", fraction, 0, shardCount));
  }
}
