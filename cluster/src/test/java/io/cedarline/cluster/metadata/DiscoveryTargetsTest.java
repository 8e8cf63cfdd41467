package io.cedarline.cluster.metadata;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which nodes the empty node n0 asks for a state, after n3 has connected to it. */
class DiscoveryTargetsTest {
  private record RecordingTransport(List<String> targetNames) implements Transport {
    @Override
    public NodeId getLocalNode() {
      return new NodeId("n0");
    }

    @Override
    public List<NodeId> listKnownNodes() {
      return List.of(new NodeId("n3"));
    }

    @Override
    public <Q, R> CompletableFuture<R> request(
        NodeId target, Rpc<Q, R> rpc, Q request, Duration timeout) {
      targetNames.add(target.toString());
      return new CompletableFuture<>();
    }

    @Override
    public void setAddress(NodeId node, String address) {}

    @Override
    public <Q, R> void register(Rpc<Q, R> rpc, Handler<Q, R> handler) {}

    @Override
    public <Q> void send(NodeId target, Rpc<Q, ?> rpc, Q message) {}
  }

  private static List<String> listDiscoveryTargets(String... seedNames) {
    SimulatedRuntime runtime = new SimulatedRuntime(new SimulatedScheduler(1), "n0");
    LocalState emptyState =
        new LocalState(
            runtime,
            new SimulatedDisk(runtime.createRandom()),
            Path.of("/metadata"),
            runtime.createEventLoop("control"),
            Runnable::run);
    RecordingTransport transport = new RecordingTransport(new ArrayList<>());
    new ClusterFormation(
            transport,
            emptyState,
            Stream.of(seedNames).collect(toMap(NodeId::new, name -> name + ":9300")))
        .discoverState();
    return transport.targetNames();
  }

  @Test
  void nodeWithAnotherSeedAsksOnlyItsSeeds() {
    assertThat(listDiscoveryTargets("n0", "n1", "n2")).containsExactly("n1", "n2");
    assertThat(listDiscoveryTargets("n1")).containsExactly("n1");
  }

  @Test
  void nodeWithoutAnotherSeedAsksTheNodesThatHaveConnected() {
    assertThat(listDiscoveryTargets("n0")).containsExactly("n3");
    assertThat(listDiscoveryTargets()).containsExactly("n3");
  }
}
