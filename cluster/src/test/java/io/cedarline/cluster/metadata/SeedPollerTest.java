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
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedPollerTest {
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
  @ParameterizedTest
  @CsvSource({
    "new, foreign own1 own2, true",
    "n3, foreign own1, true",
    "new, foreign own1, false",
    "new, own1 absent, true"
  })
  void emptyNodeDoesNotJoinTheFirstClusterThatAnswers(String name, String seeds, boolean joins) {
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

    new ClusterFormation(
            cluster.getNetwork().createTransport(new NodeId(name), runtime),
            state,
            Stream.of(seeds.split(" ")).collect(toMap(NodeId::new, seed -> seed + ":9300")))
        .discoverState();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(state.get().clusterUuid())
        .isEqualTo((joins ? cluster.getState() : ClusterState.EMPTY).clusterUuid());
  }
}
