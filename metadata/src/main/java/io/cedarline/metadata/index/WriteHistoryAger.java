package io.cedarline.metadata.index;

import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.ClusterSnapshot;
import io.cedarline.metadata.group.ControllerCommand;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.IndexMetadata.LegacyIds;
import io.cedarline.metadata.state.WriteHistory;
import io.cedarline.metadata.state.WriteHistory.FormerIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Logs the monotonic time since each change of a write index or of the derivation of ids, so that
 * no clock jump ends the lookups of former outcomes early. The control loop owns the state.
 */
public final class WriteHistoryAger implements ClusterController {
  private static final Duration INTERVAL = Duration.ofMinutes(5);

  /**
   * Adds one interval, which began after {@code sinceVersion}, to each age that was last set at or
   * before that version. Overlapping measurements of two leaders therefore count once.
   */
  public record AgeWriteHistories(long sinceVersion) implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      ClusterStateBuilder builder = state.toBuilder();
      state
          .writeHistories()
          .forEach(
              (name, history) ->
                  builder.putWriteHistory(name, addInterval(history, state.version() + 1)));
      for (IndexMetadata index : state.indices().values()) {
        LegacyIds legacyIds = index.legacyIds();
        if (legacyIds != null && legacyIds.stateVersion() <= sinceVersion && !index.restoring()) {
          long ageMillis = legacyIds.ageMillis() + INTERVAL.toMillis();
          // No key time floor replaces these lookups. After twice the retention, a shard refuses a
          // dated key of that time even if the client's clock was fast.
          boolean isRetained = index.retainsOutcomes(ageMillis / 2);
          builder.putIndex(
              index.withLegacyIds(
                  isRetained ? new LegacyIds(ageMillis, state.version() + 1) : null));
        }
      }
      return builder.build();
    }

    private WriteHistory addInterval(WriteHistory history, long nextVersion) {
      List<FormerIndex> aged = new ArrayList<>();
      for (FormerIndex former : history.formerIndices()) {
        long ageMillis = former.ageMillis() + INTERVAL.toMillis();
        aged.add(
            former.stateVersion() > sinceVersion
                ? former
                : former.withFence(former.fencedMillis(), ageMillis, nextVersion));
      }
      return history.withFormerIndices(aged);
    }
  }

  /** Logs the time of an upgrade from feature level 1, which the migration itself cannot know. */
  public record DateUpgrade() implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      ClusterStateBuilder builder = state.toBuilder();
      for (IndexMetadata index : state.indices().values()) {
        if (LegacyIds.MIGRATED.equals(index.legacyIds())) {
          builder.putIndex(index.withLegacyIds(new LegacyIds(0, state.version() + 1)));
        }
      }
      return builder
          .putWriteHistory(WriteHistory.UPGRADE_NAME, new WriteHistory(List.of(), epochMillis))
          .build();
    }
  }

  private record Measurement(long sinceVersion, Deadline end) {}

  private final Clock clock;
  private final MetadataClient metadata;
  private @Nullable Measurement measurement;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  /** Registers commands, so it must be created before the node starts. */
  public WriteHistoryAger(Clock clock, MetadataClient metadata) {
    this.clock = clock;
    this.metadata = metadata;
    metadata.registerCommand(AgeWriteHistories.class);
    metadata.registerCommand(DateUpgrade.class);
  }

  /** A submission that fails only prolongs the lookups by one interval. */
  @Override
  public void runStep(ClusterSnapshot snapshot) {
    ClusterState state = snapshot.state();
    if (state.indices().values().stream()
        .anyMatch(index -> LegacyIds.MIGRATED.equals(index.legacyIds()))) {
      if (submission.isDone()) {
        submission = metadata.submit(new DateUpgrade(), MetadataClient.DEFAULT_TIMEOUT);
      }
    } else if (measurement == null) {
      if (submission.isDone() && hasFormerOutcomes(state)) {
        measurement = new Measurement(state.version(), Deadline.after(clock, INTERVAL));
      }
    } else if (measurement.end.hasPassed()) {
      submission =
          metadata.submit(
              new AgeWriteHistories(measurement.sinceVersion), MetadataClient.DEFAULT_TIMEOUT);
      measurement = null;
    }
  }

  private static boolean hasFormerOutcomes(ClusterState state) {
    return state.writeHistories().values().stream()
            .anyMatch(history -> !history.formerIndices().isEmpty())
        || state.indices().values().stream().anyMatch(index -> index.legacyIds() != null);
  }
}
