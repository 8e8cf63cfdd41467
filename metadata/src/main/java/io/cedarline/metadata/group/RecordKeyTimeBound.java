package io.cedarline.metadata.group;

import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.PendingFence;
import io.cedarline.metadata.state.WriteHistory;
import java.util.UUID;

/**
 * Records that all dated keys of an index are below {@code keyTimeBound}, in the history of each
 * name whose writes its pending fence redirects. Without a fence, it precedes the deletion of the
 * index, and serves the names that left it without a bound. Release 0.3.0 lacks this command.
 */
public record RecordKeyTimeBound(UUID indexUuid, long keyTimeBound) implements ControllerCommand {
  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    PendingFence fence = state.pendingFences().get(indexUuid);
    long limit = WriteHistory.computeKeyTimeLimit(epochMillis);
    if (fence == null) {
      return recordBeforeDeletion(state, Math.clamp(keyTimeBound, 1, limit));
    }
    // Below level 4, no request could end the floor of a key from a wrong clock.
    boolean isLimited = fence.discardsKeys() || state.featureLevel() < FeatureLevel.FOURTH;
    long bound = Math.clamp(keyTimeBound, epochMillis, isLimited ? limit : Long.MAX_VALUE);
    ClusterStateBuilder builder = state.toBuilder();
    for (PendingFence.Change change : fence.changes()) {
      String name = change.name();
      WriteHistory history = state.getWriteHistory(name);
      if (WriteHistoryPlanner.losesOutcomes(state, fence, name)) {
        builder.putWriteHistory(name, history.raiseKeyTimeFloor(bound));
      } else if (change.redirectsWrites(name) && state.featureLevel() >= FeatureLevel.THIRD) {
        builder.putWriteHistory(name, history.raiseSavedKeyTimeBound(indexUuid, bound));
      }
    }
    return builder.build();
  }

  /** Level 2 cannot store a bound, so the floor rises early. A lookup still precedes the floor. */
  private ClusterState recordBeforeDeletion(ClusterState state, long bound) {
    ClusterStateBuilder builder = state.toBuilder();
    state
        .writeHistories()
        .forEach(
            (name, history) -> {
              if (history.lacksSavedKeyTimeBound(indexUuid)) {
                builder.putWriteHistory(
                    name,
                    state.featureLevel() >= FeatureLevel.THIRD
                        ? history.raiseSavedKeyTimeBound(indexUuid, bound)
                        : history.raiseOtherKeyTimeFloor(bound));
              }
            });
    return builder.build();
  }
}
