package io.cedarline.simulation.fault;

import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.ReplicationHost;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Stops, pauses and slows processes. None of this loses synced data. */
public final class ProcessFaults {
  private final Environment environment;
  private final RandomGenerator random;
  private final FaultTimer timer;

  public ProcessFaults(Environment environment, FaultTimer timer) {
    this.environment = environment;
    this.timer = timer;
    random = environment.getRandom();
  }

  public void kill(Machine machine) {
    timer.stopTemporarily(machine, Machine::kill);
  }

  /** Closes the replicas before the process ends, as SIGTERM does. */
  public void shutDown(Machine machine) {
    SimulatedRuntime process = machine.getRuntime();
    process.runTask(machine.getNode()::close);
    timer.undoAfter(
        environment.drawDelay(Duration.ofMillis(100)),
        () -> {
          if (!process.isCrashed()) {
            kill(machine);
          }
        });
  }

  public void losePower(Machine machine) {
    timer.stopTemporarily(machine, pickPowerLoss());
  }

  public void losePowerEverywhere() {
    Consumer<Machine> stop = pickPowerLoss();
    environment.getMachines().forEach(machine -> timer.stopTemporarily(machine, stop));
  }

  private Consumer<Machine> pickPowerLoss() {
    return random.nextBoolean() ? Machine::losePower : Machine::dropUnsyncedWrites;
  }

  /** Crashes between two disk operations. Sometimes the restart that follows is hit instead. */
  public void crashInsideTask(Machine machine) {
    if (random.nextInt(4) == 0) {
      kill(machine);
    }
    Consumer<Machine> stop = random.nextBoolean() ? Machine::kill : pickPowerLoss();
    machine.crashAtDiskOperation(
        random.nextInt(environment.pick(10, 100)),
        () -> {
          environment.trace("{} crashed inside a task", machine);
          timer.stopTemporarily(machine, stop);
        });
    timer.undoAfter(FaultTimer.LONG, machine::cancelDiskFaults);
  }

  public void pause(Machine machine) {
    SimulatedRuntime process = machine.getRuntime();
    process.pause();
    timer.undoLater(process::resume);
  }

  /** Slows one thread pool, on one machine or on all; for the log pool, that is a slow disk. */
  public void slowDownPool(Machine machine) {
    WorkerPool pool =
        random.nextBoolean()
            ? WorkerPool.LOG
            : environment.pickFrom(List.copyOf(EnumSet.complementOf(EnumSet.of(WorkerPool.CACHE))));
    // Both of these read the log.
    List<WorkerPool> pools =
        pool == WorkerPool.READ ? List.of(pool, WorkerPool.CACHE) : List.of(pool);
    Duration maxDelay = Duration.ofMillis(environment.pick(20, 200, 1500));
    environment.trace("{} tasks wait up to {}", pool, maxDelay);
    for (Machine slowed : random.nextInt(3) == 0 ? environment.getMachines() : List.of(machine)) {
      SimulatedRuntime process = slowed.getRuntime();
      pools.forEach(each -> process.setMaxPoolDelay(each, maxDelay));
      timer.undoLater(
          () -> pools.forEach(each -> process.setMaxPoolDelay(each, Duration.ofMillis(1))));
    }
  }

  public void transferLeadership(Machine machine) {
    ReplicationHost host = machine.getNode().getReplication();
    for (ReplicaStatus status : host.getStatuses()) {
      Membership membership = status.membership();
      if (membership != null && random.nextBoolean()) {
        host.transferLeadership(status.shardId(), environment.pickFrom(membership.voters()));
      }
    }
  }
}
