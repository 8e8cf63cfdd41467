package io.cedarline.common.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.common.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Codec<Integer> INTEGER =
      new Codec<>((value, output) -> output.writeInt(value), BinaryReader::readInt);
  private static final Rpc<Integer, Integer> INCREMENT =
      new Rpc<>("increment", Lane.CONTROL, INTEGER, INTEGER);
  private static final NodeId CLIENT = new NodeId("client");
  private static final NodeId SERVER = new NodeId("server");
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final class Fixture {
    final SimulatedScheduler scheduler;
    final SimulatedNetwork network;
    final SimulatedRuntime serverRuntime;
    final Transport client;
    final List<Integer> received = new ArrayList<>();

    Fixture(long seed) {
      scheduler = new SimulatedScheduler(seed);
      network = new SimulatedNetwork(scheduler);
      serverRuntime = new SimulatedRuntime(scheduler, "server");
      client = network.createTransport(CLIENT, new SimulatedRuntime(scheduler, "client"));
      EventLoop loop = serverRuntime.createEventLoop("loop");
      network
          .createTransport(SERVER, serverRuntime)
          .register(
              INCREMENT,
              (_, value) ->
                  CompletableFuture.supplyAsync(
                      () -> {
                        received.add(value);
                        return value + 1;
                      },
                      loop));
    }

    int increment(int value) {
      return scheduler.awaitResult(client.request(SERVER, INCREMENT, value, TIMEOUT));
    }

    List<Integer> sendHundredMessages() {
      IntStream.range(0, 100).forEach(value -> client.send(SERVER, INCREMENT, value));
      scheduler.runFor(TIMEOUT);
      return received;
    }
  }

  private final Fixture fixture = new Fixture(1);

  @Test
  void reliableNetworkKeepsOrder() {
    assertThat(fixture.sendHundredMessages()).hasSize(100).isSorted();
    assertThat(fixture.increment(1)).isEqualTo(2);
  }

  @Test
  void oneWayPartitionLosesOnlyTheResponse() {
    fixture.network.blockLink(SERVER, CLIENT);
    assertThatThrownBy(() -> fixture.increment(7))
        .cause()
        .isInstanceOfSatisfying(
            TransportException.class, error -> assertThat(error.isPossiblyDelivered()).isTrue());
    assertThat(fixture.received).containsExactly(7);
  }

  @Test
  void crashedNodeRefusesRequests() {
    fixture.serverRuntime.crash();
    assertThatThrownBy(() -> fixture.increment(7))
        .cause()
        .isInstanceOfSatisfying(
            TransportException.class, error -> assertThat(error.isPossiblyDelivered()).isFalse());
  }

  @Test
  void pausedNodeHandlesMessagesInOrderAfterItResumes() {
    fixture.serverRuntime.pause();
    assertThat(fixture.sendHundredMessages()).isEmpty();
    fixture.serverRuntime.resume();
    fixture.scheduler.runFor(TIMEOUT);
    assertThat(fixture.received).hasSize(100).isSorted();
  }

  @Test
  void taskFailureFailsTheSimulation() {
    fixture.serverRuntime.createEventLoop("loop").execute(() -> Integer.parseInt("text"));
    assertThatThrownBy(() -> fixture.scheduler.runFor(TIMEOUT))
        .hasCauseInstanceOf(NumberFormatException.class);
  }

  @Test
  void faultsDependOnlyOnTheSeed() {
    assertThat(runWithFaults(1)).isEqualTo(runWithFaults(1)).isNotEqualTo(runWithFaults(2));
  }

  private static List<Integer> runWithFaults(long seed) {
    Fixture faulty = new Fixture(seed);
    faulty.network.setConditions(
        new NetworkConditions(Duration.ofMillis(1), 0.1, 0.1, 0.1, Duration.ofMillis(100)));
    return faulty.sendHundredMessages();
  }
}
