package io.cedarline.cluster.metadata;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.metadata.MetadataProtocol.Discovery;
import io.cedarline.cluster.metadata.MetadataProtocol.Update;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.StateDelta;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.transport.Transport;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedPollerTest {
  private record EmptyNode(LocalState state, ClusterFormation formation) {}

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4);

  private void addSeed(String name, ClusterState state, Duration delay) {
    SimulatedRuntime runtime = new SimulatedRuntime(cluster.getScheduler(), name);
    Discovery answer =
        new Discovery(
            cluster.getProcess(0).getInfo(), true, new Update(List.of(StateDelta.of(state))));
    cluster
        .getNetwork()
        .createTransport(new NodeId(name), runtime)
        .register(
            MetadataProtocol.DISCOVER,
            (_, _) -> {
              CompletableFuture<Discovery> result = new CompletableFuture<>();
              runtime.createEventLoop("control").schedule(delay, () -> result.complete(answer));
              return result;
            });
  }

  /** Only n3 is a member of the cluster. */
  private EmptyNode startEmptyNode(String name, String seeds) {
    cluster.getNode(3).kill();
    addSeed("foreign", SimulatedCluster.start(2, 1).getState(), Duration.ZERO);
    addSeed("own1", cluster.getState(), Duration.ofMillis(100));
    addSeed("own2", cluster.getState(), Duration.ofMillis(200));
    SimulatedRuntime runtime = new SimulatedRuntime(cluster.getScheduler(), name);
    LocalState state =
        new LocalState(
            runtime,
            new SimulatedDisk(runtime.createRandom()),
            Path.of("/metadata"),
            runtime.createEventLoop("control"),
            Runnable::run);

    Transport transport = cluster.getNetwork().createTransport(new NodeId(name), runtime);
    Discovery answer = new Discovery(cluster.getProcess(0).getInfo(), false, new Update(List.of()));
    transport.register(
        MetadataProtocol.DISCOVER, (_, _) -> CompletableFuture.completedFuture(answer));
    return new EmptyNode(
        state,
        new ClusterFormation(
            transport,
            state,
            Stream.of(seeds.split(" ")).collect(toMap(NodeId::new, seed -> seed + ":9300"))));
  }

  @ParameterizedTest
  @CsvSource({
    "new, foreign own1 own2, true",
    "n3, foreign own1, true",
    "new, foreign own1, false",
    "new, own1 absent, true"
  })
  void emptyNodeDoesNotJoinTheFirstClusterThatAnswers(String name, String seeds, boolean joins) {
    EmptyNode node = startEmptyNode(name, seeds);

    node.formation.discoverState();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(node.state.get().clusterUuid())
        .isEqualTo((joins ? cluster.getState() : ClusterState.EMPTY).clusterUuid());
  }

  @ParameterizedTest
  @CsvSource({"new, foreign own1 own2", "n3, foreign own1", "new, own1 own2"})
  void bootstrapSelectsTheSameClusterAsPolling(String name, String seeds) {
    EmptyNode node = startEmptyNode(name, seeds);

    CompletableFuture<UUID> response = node.formation.bootstrap(List.of());
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(node.state.get().clusterUuid()).isEqualTo(cluster.getState().clusterUuid());
    assertThat(response).isCompletedWithValue(cluster.getState().clusterUuid());
  }

  @ParameterizedTest
  @CsvSource({
    "foreign own1, belong to different clusters",
    "foreign own1 absent, until seed [absent] answers"
  })
  void failedBootstrapLeavesTheNodeEmpty(String seeds, String expectedReason) {
    EmptyNode node = startEmptyNode("new", seeds);

    CompletableFuture<UUID> response = node.formation.bootstrap(List.of());
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(node.state.get().isFormed()).isFalse();
    assertThat(response.exceptionNow()).hasMessageContaining(expectedReason);
  }
}
