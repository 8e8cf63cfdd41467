package io.cedarline.shardhost.housekeeping;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.simulation.SimulatedNetwork;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.common.transport.Transport;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the clock protocols for every combination of faults on one to six nodes. */
class ClockVoteTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final long MAX_ERROR_MILLIS = ClusterClock.TOLERANCE_MILLIS;

  private enum Fault {
    NONE,
    STEPPED_FAST,
    STOPPED,
    RESTARTED,
    RESTARTED_FAST,
    RESTARTED_SLOW
  }

  private record Node(SimulatedRuntime runtime, ClusterClock clock, ClockJumpExchange exchange) {}

  /** {@code hasExchange} is false while a node runs release 0.4.0. */
  @ParameterizedTest
  @CsvSource({
    "1, true",
    "2, true",
    "3, true",
    "4, true",
    "5, true",
    "6, true",
    "2, false",
    "3, false",
    "4, false",
    "5, false",
    "6, false"
  })
  void majorityDecidesTheTimeUnderEveryCombinationOfFaults(int nodeCount, boolean hasExchange) {
    streamCombinations(nodeCount, 0).forEach(faults -> new Scenario(faults, hasExchange).run());
  }

  private static Stream<List<Fault>> streamCombinations(int nodeCount, int minOrdinal) {
    if (nodeCount == 0) {
      return Stream.of(List.of());
    }
    return IntStream.range(minOrdinal, Fault.values().length)
        .boxed()
        .flatMap(
            ordinal ->
                streamCombinations(nodeCount - 1, ordinal)
                    .map(
                        rest ->
                            Stream.concat(Stream.of(Fault.values()[ordinal]), rest.stream())
                                .toList()));
  }

  private static final class Scenario {
    private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedRuntime referenceRuntime = new SimulatedRuntime(scheduler, "reference");
    private final List<Node> nodes = new ArrayList<>();
    private final List<Fault> faults;
    private final List<NodeId> ids;
    private final boolean hasExchange;

    Scenario(List<Fault> faults, boolean hasExchange) {
      this.faults = faults;
      this.hasExchange = hasExchange;
      ids = IntStream.range(0, faults.size()).mapToObj(i -> new NodeId("n" + i)).toList();
    }

    void run() {
      ids.forEach(id -> nodes.add(startNode(id, Duration.ZERO)));
      scheduler.runFor(Duration.ofSeconds(3));
      IntStream.range(0, faults.size()).forEach(this::injectFault);
      runAndAssertNoEarlyExpiry();
      int correctCount = countFaults(Fault.NONE, Fault.RESTARTED);
      int stoppedCount = countFaults(Fault.STOPPED);
      boolean hasOnlyCorrectClocks = correctCount + stoppedCount == faults.size();
      if (isMajority(correctCount)
          || (hasExchange && hasOnlyCorrectClocks && faults.contains(Fault.NONE))) {
        assertTimelyExpiry();
      }
      if (correctCount > 1 && 2 * correctCount >= faults.size() && stoppedCount > 0) {
        assertCorrectStoredTimes();
      }

      for (int i = 0; i < faults.size(); i++) {
        if (faults.get(i) == Fault.STOPPED) {
          nodes.set(i, startNode(ids.get(i), Duration.ZERO));
        }
      }
      runAndAssertNoEarlyExpiry();
      if (isMajority(correctCount + stoppedCount)) {
        assertTimelyExpiry();
        assertCorrectStoredTimes();
      }
    }

    private Node startNode(NodeId id, Duration clockError) {
      SimulatedRuntime runtime = new SimulatedRuntime(scheduler, id.toString());
      runtime.shiftWallClock(clockError);
      Transport transport = network.createTransport(id, runtime);
      EventLoop loop = runtime.createEventLoop("control");
      ClusterClock clock = new ClusterClock(runtime, transport, () -> ids, true);
      ConfirmedClock confirmedClock =
          new ConfirmedClock(
              clock, new SimulatedDisk(scheduler.createRandom()), Path.of("/"), loop, () -> true);
      ClockJumpExchange exchange =
          new ClockJumpExchange(transport, clock, confirmedClock, List::of, () -> hasExchange);
      // It registers the handler that reports the wall clock.
      var _ = new MajorityClock(runtime, transport, clock, exchange::findConfirmedMillis);
      loop.execute(
          () -> {
            clock.checkPeriodically(loop);
            confirmedClock.storePeriodically(loop);
            exchange.exchangePeriodically(loop);
          });
      return new Node(runtime, clock, exchange);
    }

    private void injectFault(int index) {
      SimulatedRuntime runtime = nodes.get(index).runtime;
      switch (faults.get(index)) {
        case NONE -> {}
        case STEPPED_FAST -> runtime.shiftWallClock(CLOCK_ERROR);
        case STOPPED -> runtime.crash();
        case RESTARTED -> restartNode(index, Duration.ZERO);
        case RESTARTED_FAST -> restartNode(index, CLOCK_ERROR);
        case RESTARTED_SLOW -> restartNode(index, CLOCK_ERROR.negated());
      }
    }

    private void restartNode(int index, Duration clockError) {
      nodes.get(index).runtime.crash();
      nodes.set(index, startNode(ids.get(index), clockError));
    }

    private int countFaults(Fault... kinds) {
      return Arrays.stream(kinds).mapToInt(kind -> Collections.frequency(faults, kind)).sum();
    }

    private boolean isMajority(int nodeCount) {
      return 2 * nodeCount > faults.size();
    }

    private List<Node> listRunningNodes() {
      return nodes.stream().filter(node -> !node.runtime.isCrashed()).toList();
    }

    private long getTrueMillis() {
      return referenceRuntime.getClock().getEpochMillis();
    }

    /** Only a majority of fast clocks may expire early, and only if no process saw their step. */
    private void runAndAssertNoEarlyExpiry() {
      boolean mayExpireEarly =
          isMajority(countFaults(Fault.STEPPED_FAST, Fault.RESTARTED_FAST))
              && !(hasExchange && countFaults(Fault.NONE, Fault.STEPPED_FAST) > 0);
      for (int i = 0; i < 120; i++) {
        scheduler.runFor(SAMPLE_INTERVAL);
        for (Node node : mayExpireEarly ? List.<Node>of() : listRunningNodes()) {
          assertThat(node.exchange.findConfirmedMillis().orElse(0))
              .as("expiry time of %s under %s", node.runtime, faults)
              .isLessThanOrEqualTo(getTrueMillis() + MAX_ERROR_MILLIS);
        }
      }
    }

    private void assertTimelyExpiry() {
      for (Node node : listRunningNodes()) {
        assertThat(node.exchange.findConfirmedMillis().orElse(0))
            .as("expiry time of %s under %s", node.runtime, faults)
            .isGreaterThanOrEqualTo(getTrueMillis() - MAX_ERROR_MILLIS);
      }
    }

    private void assertCorrectStoredTimes() {
      for (Node node : listRunningNodes()) {
        assertThat(Math.abs(node.clock.getEpochMillis() - getTrueMillis()))
            .as("clock error of %s under %s", node.runtime, faults)
            .isLessThanOrEqualTo(MAX_ERROR_MILLIS);
      }
    }
  }
}
