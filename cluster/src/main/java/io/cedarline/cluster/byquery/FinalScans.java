package io.cedarline.cluster.byquery;

import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.Plan;
import io.cedarline.metadata.state.ByQueryState.Scan;
import io.cedarline.metadata.state.ByQueryState.Target;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import io.cedarline.search.dependency.Dependency;
import io.cedarline.search.dependency.Inputs;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the scans of the latest keyed tasks, for a backup that is reading their indices. */
final class FinalScans {
  /** Every node stores the cluster state whole after each change. */
  private static final int MAX_BYTE_COUNT = 1 << 20;

  private FinalScans() {}

  /** Returns null if a backup cannot finish the task. */
  static @Nullable Scan createScan(ByQueryState last, ClusterState state) {
    Plan plan = Objects.requireNonNull(last.plan());
    // A plan without targets counts as pinned at every level.
    if (last.requestKey() == null
        || !plan.isPinned()
        || state.featureLevel() < FeatureLevel.FOURTH) {
      return null;
    }
    List<Target> targets =
        plan.targets().stream().map(target -> keepDefinition(plan, target, state)).toList();
    return new Scan(plan.withTargets(targets), last.checkpoint(), false);
  }

  /** A backup spans no rollover, so only a query that reads more than its fields needs a copy. */
  private static Target keepDefinition(Plan plan, Target target, ClusterState state) {
    IndexMetadata index = state.findIndex(target.indexUuid()).orElse(null);
    if (index == null) {
      return target;
    }
    Inputs inputs = plan.spec().classifyMatches(target.findDefinition(index));
    return inputs.contains(Dependency.SEARCH_ANALYSIS) || inputs.contains(Dependency.FIELD_SET)
        ? target.withPin(
            Objects.requireNonNull(target.pin()).withDefinition(target.findDefinition(index)))
        : target;
  }

  /** Keeps the latest scan whatever its size, and that of each task that awaits a retry. */
  static ClusterState dropOldestScans(ClusterState state) {
    List<Task> tasks =
        state.tasks().values().stream()
            .filter(task -> task.byQuery() != null && task.byQuery().scan() != null)
            .filter(task -> !Objects.requireNonNull(task.byQuery()).awaitsRetry())
            .sorted(
                Comparator.comparingLong((Task task) -> Objects.requireNonNull(task.endMillis()))
                    .reversed())
            .toList();
    ClusterStateBuilder builder = state.toBuilder();
    long byteCount = 0;
    for (Task task : tasks) {
      ByQueryState completed = Objects.requireNonNull(task.byQuery());
      if (byteCount > MAX_BYTE_COUNT) {
        builder.replaceTask(task.withByQuery(completed.withoutPlan(null)));
      } else {
        byteCount += Json.toBytes(Objects.requireNonNull(completed.scan())).length;
      }
    }
    return builder.build();
  }
}
