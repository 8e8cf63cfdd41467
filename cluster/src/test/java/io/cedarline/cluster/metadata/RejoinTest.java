package io.cedarline.cluster.metadata;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whether an empty n4 joins the cluster of n0, which has connected to it. None of its seeds answers
 * at the configured address.
 */
class RejoinTest {
  private static final NodeId CONNECTED_NODE = new NodeId("n0");

  private record EmptyNodeTransport(Transport delegate) implements Transport {
    @Override
    public NodeId getLocalNode() {
      return delegate.getLocalNode();
    }

    @Override
    public List<NodeId> listKnownNodes() {
      return List.of(CONNECTED_NODE);
    }

    @Override
    public <Q, R> CompletableFuture<R> request(
        NodeId target, Rpc<Q, R> rpc, Q request, Duration timeout) {
      return target.equals(CONNECTED_NODE)
          ? delegate.request(target, rpc, request, timeout)
          : new CompletableFuture<>();
    }

    @Override
    public void setAddress(NodeId node, String address) {}

    @Override
    public <Q, R> void register(Rpc<Q, R> rpc, Handler<Q, R> handler) {
      delegate.register(rpc, handler);
    }

    @Override
    public <Q> void send(NodeId target, Rpc<Q, ?> rpc, Q message) {}
  }

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5);

  /** A metadata leader also publishes two new versions, the second as a complete state. */
  private boolean joinsWithSeeds(String... seedNames) {
    cluster.getNode(4).kill();
    SimulatedRuntime runtime = new SimulatedRuntime(cluster.getScheduler(), "n4");
    LocalState state =
        new LocalState(
            runtime,
            new SimulatedDisk(runtime.createRandom()),
            Path.of("/metadata"),
            runtime.createEventLoop("control"),
            Runnable::run);
    ClusterFormation formation =
        new ClusterFormation(
            new EmptyNodeTransport(cluster.getNetwork().createTransport(new NodeId("n4"), runtime)),
            state,
            Stream.of(seedNames).collect(toMap(NodeId::new, name -> name + ":9300")));
    formation.start(
        () -> new NodeReport(cluster.getProcess(4).getInfo(), List.of(), List.of(), false),
        CompletableFuture::new);
    for (int i = 0; i < 2; i++) {
      cluster.addNode(null);
      cluster.runFor(Duration.ofSeconds(1));
    }
    formation.discoverState();
    cluster.runFor(Duration.ofSeconds(10));
    return state.get().isFormed();
  }

  private void drainNode(String name) {
    cluster.await(
        cluster
            .getProcess(0)
            .getPlacement()
            .startDrain(new NodeId(name), false, SimulatedCluster.TIMEOUT));
  }

  @Test
  void nodeThatIsItsOnlySeedRejoins() {
    assertThat(joinsWithSeeds("n4")).isTrue();
  }

  @Test
  void nodeWithoutSeedsRejoins() {
    assertThat(joinsWithSeeds()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWhoseOtherSeedHasLeftRejoins(boolean isRemoved) {
    NodeId seed = new NodeId("n3");
    drainNode("n3");
    cluster.getNode(seed).kill();
    cluster.awaitState(state -> !state.isLive(seed));
    if (isRemoved) {
      cluster.await(
          cluster.getProcess(0).getPlacement().removeNode(seed, SimulatedCluster.TIMEOUT));
    }

    assertThat(joinsWithSeeds("n3", "n4")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "unknown"})
  void nodeWaitsForASeedThatMayBelongToAnotherCluster(String seedName) {
    assertThat(joinsWithSeeds(seedName, "n4")).isFalse();
  }

  @Test
  void remnantOfAFormerClusterIsNotJoined() {
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();

    assertThat(joinsWithSeeds("n4")).isFalse();
  }

  @Test
  void drainedNodeDoesNotRejoin() {
    drainNode("n4");

    assertThat(joinsWithSeeds("n4")).isFalse();
  }
}
