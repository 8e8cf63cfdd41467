package io.cedarline.simulation.fault;

import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Steps wall clocks, and knows whether the steps justify a request for {@code confirm_clock}. */
public final class ClockFaults {
  private static final Duration TOLERANCE = Duration.ofSeconds(10);

  private final Environment environment;
  private final FaultTimer timer;

  /** The processes that ran while no majority overruled clocks that were ahead. */
  private final List<SimulatedRuntime> processesAtForwardStep = new ArrayList<>();

  private boolean hadSlowMajority;

  public ClockFaults(Environment environment, FaultTimer timer) {
    this.environment = environment;
    this.timer = timer;
  }

  public void jumpClock(Machine machine) {
    setOffset(machine, Duration.ofSeconds(environment.pick(-86_400, -700, -3, 3, 700, 86_400)));
    timer.undoLater(() -> setOffset(machine, Duration.ZERO));
  }

  private void setOffset(Machine machine, Duration offset) {
    recordUnopposedSteps();
    machine.setWallClockOffset(offset);
    recordUnopposedSteps();
  }

  private void recordUnopposedSteps() {
    List<Machine> running = environment.getMachines().stream().filter(Machine::isRunning).toList();
    List<Duration> errors =
        running.stream()
            .map(Machine::getWallClockOffset)
            .filter(offset -> offset.abs().compareTo(TOLERANCE) > 0)
            .toList();
    if (2 * errors.size() < running.size()) {
      return;
    }
    hadSlowMajority |= errors.stream().anyMatch(Duration::isNegative);
    if (errors.stream().anyMatch(Duration::isPositive)) {
      running.forEach(machine -> processesAtForwardStep.add(machine.getRuntime()));
    }
  }

  /**
   * The correction of slow clocks that no majority overruled is a forward jump. The correction of
   * fast ones cancels their jump, unless a restart has interrupted its measurement.
   */
  public boolean permitsConfirmation() {
    return hadSlowMajority || processesAtForwardStep.stream().anyMatch(SimulatedRuntime::isCrashed);
  }
}
