package io.cedarline.simulation.fault;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.simulation.InvariantViolation;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import io.cedarline.simulation.history.Invariant;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Starts processes that have a member's name. Each fault occurs at most once in a run. */
public final class IdentityFaults {
  private final Environment environment;
  private final SimulatedCluster cluster;
  private final FaultTimer timer;
  private final DiskFaults diskFaults;
  private final DiskOverride override;
  private boolean hasForeignNode;

  public IdentityFaults(
      Environment environment, FaultTimer timer, DiskFaults diskFaults, DiskOverride override) {
    this.environment = environment;
    this.timer = timer;
    this.diskFaults = diskFaults;
    this.override = override;
    cluster = environment.getCluster();
  }

  /** Runs a second process on another host, with an empty disk or a copy. It may take the name. */
  public void startDuplicate(Machine machine) {
    if (!diskFaults.tryForbidDataLoss()) {
      return;
    }
    override.recordDataLoss(machine);
    machine.permitLossOfName();
    SimulatedNode duplicate =
        cluster.createNode(machine.getId().name(), "duplicate", null, cluster.getSeeds());
    duplicate.setClusterUuid(environment.getLatestState().clusterUuid());
    if (environment.getRandom().nextBoolean()) {
      duplicate.restoreBackup(machine.getSimulatedNode().createBackup());
      duplicate.getDisk().removeCapacityLimit();
    }
    duplicate.start();
    duplicate
        .getRuntime()
        .setFatalErrorHandler(
            (message, cause) -> {
              environment.trace("the duplicate stopped: {}", cause.getMessage());
              duplicate.kill();
              if (!message.equals(SimulatedNode.LOST_NAME_MESSAGE)) {
                throw new InvariantViolation(
                    Invariant.NO_UNEXPECTED_ERRORS, "the duplicate stopped: " + message, cause);
              }
            });
    timer.undoAfter(
        environment.drawDelay(FaultTimer.LONG.multipliedBy(3)),
        () -> {
          override.recordReplicas(duplicate);
          duplicate.kill();
        });
  }

  /**
   * Forms a cluster of one node with the name of {@code machine}, and then gives it its address.
   */
  public void startForeignNode(Machine machine) {
    if (hasForeignNode) {
      return;
    }
    hasForeignNode = true;
    SimulatedNode foreign = createSoleSeed(machine, "foreign");
    foreign.start();
    timer.undoAfter(
        Duration.ofMillis(500),
        () -> foreign.getRuntime().runTask(() -> foreign.getProcess().bootstrap(List.of())));
    timer.undoAfter(Duration.ofSeconds(3), () -> takeAddress(foreign, machine));
  }

  private SimulatedNode createSoleSeed(Machine machine, String host) {
    return cluster.createNode(
        machine.getId().name(), host, null, new TreeMap<>(Map.of(machine.getId(), host + ":9300")));
  }

  private void takeAddress(SimulatedNode foreign, Machine machine) {
    foreign.kill();
    if (!foreign.getProcess().getMetadata().getState().isFormed()) {
      throw new InvariantViolation(
          Invariant.PROGRESS_AFTER_HEALING, "the foreign cluster does not form");
    }
    if (!environment.getMachines().stream().allMatch(Machine::isReady)
        || !diskFaults.tryForbidDataLoss()) {
      return;
    }
    environment.trace("a foreign node takes the address of {}", machine);
    machine.setAddressTaken(true);
    machine.kill();
    SimulatedNode moved = createSoleSeed(machine, machine.getId().name());
    moved.restoreBackup(foreign.createBackup());
    moved.start();
    timer.undoAfter(
        environment.drawDelay(FaultTimer.LONG.multipliedBy(2)),
        () -> {
          moved.kill();
          Set<NodeId> members = moved.getProcess().getMetadata().getState().nodes().keySet();
          InvariantViolation.check(
              members.size() <= 1,
              Invariant.ACKNOWLEDGED_METADATA_HOLDS,
              "the foreign cluster has the nodes {}",
              members);
          machine.setAddressTaken(false);
          machine.start();
        });
  }
}
