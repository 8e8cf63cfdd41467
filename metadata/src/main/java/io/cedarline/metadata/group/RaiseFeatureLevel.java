package io.cedarline.metadata.group;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.LevelRange;
import io.cedarline.metadata.group.CommandTarget.Access;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import java.util.ArrayList;
import java.util.List;

/** Commits a feature level, if every registered node is running and supports it. */
public record RaiseFeatureLevel(int level) implements MetadataCommand {
  static final ErrorType REFUSED = new ErrorType(409, "feature_level_exception");

  @Override
  public List<CommandTarget> listTargets(ClusterState state) {
    return List.of(new CommandTarget(CommandTarget.Type.NODE, null, Access.READ));
  }

  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    if (level == state.featureLevel()) {
      return state;
    }
    if (level < state.featureLevel()) {
      throw new CedarlineException(
          REFUSED,
          "cannot lower the feature level from %d to %d".formatted(state.featureLevel(), level));
    }
    List<String> reasons = new ArrayList<>();
    for (NodeMetadata node : state.nodes().values()) {
      LevelRange supported = node.info().release().levels();
      if (!node.live()) {
        // It may return with another release than the one that it last reported.
        reasons.add("node [%s] is down (start or remove it)".formatted(node.id()));
      } else if (!supported.contains(level)) {
        reasons.add("node [%s] supports %s".formatted(node.id(), supported));
      }
    }
    if (!reasons.isEmpty()) {
      throw new CedarlineException(
          REFUSED,
          "cannot raise the feature level to %d: %s".formatted(level, String.join(", ", reasons)));
    }
    return state.toBuilder().setFeatureLevel(level).build();
  }
}
