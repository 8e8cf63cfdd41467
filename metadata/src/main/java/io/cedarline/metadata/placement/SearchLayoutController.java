package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.ClusterSnapshot;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits {@link AssignSearchNodes} whenever it would change a route. The control loop owns the
 * state.
 */
public final class SearchLayoutController implements ClusterController {
  /**
   * Nodes that join within this time of each other cause one new layout, not one each. The nodes
   * that a lower {@code number_of_search_replicas} frees stay unused for as long, so that they can
   * be drained.
   */
  private static final Duration JOIN_DELAY = Duration.ofSeconds(30);

  private record Inputs(long stateVersion, AssignSearchNodes command) {}

  private final Clock clock;
  private final MetadataClient metadata;
  private final Duration deadNodeTimeout;
  private Set<NodeId> knownNodes = Set.of();
  private long knownVersion;
  private int knownReplicaCount;
  private Deadline joinDelayEnd;
  private @Nullable Inputs settledInputs;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  /** Registers a command, so it must be created before the node starts. */
  public SearchLayoutController(Clock clock, MetadataClient metadata, PlacementSettings settings) {
    this.clock = clock;
    this.metadata = metadata;
    deadNodeTimeout = settings.deadNodeTimeout();
    joinDelayEnd = Deadline.after(clock, JOIN_DELAY);
    metadata.registerCommand(AssignSearchNodes.class);
  }

  private void observeState(ClusterState state) {
    int replicaCount =
        state.indices().values().stream()
            .mapToInt(index -> index.parseSettings().getSearchReplicaCount())
            .sum();
    if (!knownNodes.equals(state.nodes().keySet()) || replicaCount < knownReplicaCount) {
      joinDelayEnd = Deadline.after(clock, JOIN_DELAY);
    }
    knownVersion = state.version();
    knownNodes = state.nodes().keySet();
    knownReplicaCount = replicaCount;
  }

  @Override
  public void runStep(ClusterSnapshot snapshot) {
    ClusterState state = snapshot.state();
    if (state.version() != knownVersion) {
      observeState(state);
    }
    List<NodeId> deadNodes =
        snapshot.silences().entrySet().stream()
            .filter(silence -> silence.getValue().compareTo(deadNodeTimeout) >= 0)
            .map(Map.Entry::getKey)
            .toList();
    Inputs inputs =
        new Inputs(state.version(), new AssignSearchNodes(deadNodes, joinDelayEnd.hasPassed()));
    if (!submission.isDone() || inputs.equals(settledInputs)) {
      return;
    }
    if (inputs.command.apply(state, 0).routes().equals(state.routes())) {
      settledInputs = inputs;
    } else {
      submission = metadata.submit(inputs.command, MetadataClient.DEFAULT_TIMEOUT);
    }
  }
}
