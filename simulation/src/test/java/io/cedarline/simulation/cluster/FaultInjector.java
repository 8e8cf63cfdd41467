package io.cedarline.simulation.cluster;

import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.feed.simulation.SimulatedSink;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.simulation.history.FeedRecord;
import io.cedarline.simulation.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The faults of a simulation. Each ends by itself after a random time. Only one disk at a time is
 * lost or old: the next such fault waits until the cluster has restored all its replicas.
 */
public final class FaultInjector {
  private static final Duration BRIEF = Duration.ofMillis(300);
  private static final Duration LONG = Duration.ofSeconds(4);
  private static final int MAX_MACHINE_COUNT = 6;

  private final Environment environment;
  private final RandomGenerator random;
  private final History history;
  private final ClusterInspector inspector;
  private final Map<NodeId, List<SimulatedNode.Backup>> backups = new TreeMap<>();
  private boolean partitioned;
  private int activeFaultCount;

  /** The machine whose disk was last lost or rolled back. */
  private Machine damagedMachine;

  public FaultInjector(Environment environment, History history, ClusterInspector inspector) {
    this.environment = environment;
    this.history = history;
    this.inspector = inspector;
    random = environment.getRandom();
  }

  public boolean hasActiveFaults() {
    return activeFaultCount > 0;
  }

  private void undoLater(Runnable undo) {
    undoAfter(environment.drawDelay(random.nextBoolean() ? BRIEF : LONG), undo);
  }

  private void undoAfter(Duration delay, Runnable undo) {
    activeFaultCount++;
    environment
        .getScheduler()
        .schedule(
            delay,
            () -> {
              activeFaultCount--;
              undo.run();
            });
  }

  private void onRunningMachine(String faultName, Consumer<Machine> fault) {
    Machine machine = environment.pickFrom(environment.getMachines());
    if (machine.isRunning()) {
      environment.trace("{}: {}", faultName, machine);
      fault.accept(machine);
    }
  }

  private void stopTemporarily(Machine machine, Consumer<Machine> stop) {
    if (!machine.isRetired()) {
      stop.accept(machine);
      undoLater(machine::start);
    }
  }

  public void killProcess() {
    onRunningMachine("kill", machine -> stopTemporarily(machine, Machine::kill));
  }

  public void losePower() {
    onRunningMachine("power loss", machine -> stopTemporarily(machine, pickPowerLoss()));
  }

  public void losePowerEverywhere() {
    environment.trace("power loss everywhere");
    Consumer<Machine> stop = pickPowerLoss();
    environment.getMachines().forEach(machine -> stopTemporarily(machine, stop));
  }

  private Consumer<Machine> pickPowerLoss() {
    return random.nextBoolean() ? Machine::losePower : Machine::dropUnsyncedWrites;
  }

  /** Crashes between two disk operations, also in the middle of a split, a copy or a restart. */
  public void crashInsideTask() {
    Machine machine = environment.pickFrom(environment.getMachines());
    Consumer<Machine> stop = random.nextBoolean() ? Machine::kill : pickPowerLoss();
    machine.crashAtDiskOperation(
        random.nextInt(environment.pick(10, 100)),
        () -> {
          environment.trace("crash inside a task: {}", machine);
          stopTemporarily(machine, stop);
        });
    undoAfter(LONG, machine::cancelDiskFaults);
  }

  public void failFsync() {
    onRunningMachine(
        "failed fsync",
        machine -> {
          machine.failNextFsync();
          undoLater(
              () -> {
                machine.cancelDiskFaults();
                machine.start();
              });
        });
  }

  public void pauseProcess() {
    onRunningMachine(
        "pause",
        machine -> {
          SimulatedRuntime process = machine.getRuntime();
          process.pause();
          undoLater(process::resume);
        });
  }

  /** Slows one thread pool; for the log pool, that is a slow disk. */
  public void slowDownPool() {
    WorkerPool pool =
        random.nextBoolean() ? WorkerPool.LOG : environment.pickFrom(List.of(WorkerPool.values()));
    Duration maxDelay = Duration.ofMillis(environment.pick(20, 200, 1500));
    for (int count = environment.pick(1, 1, 4); count > 0; count--) {
      onRunningMachine(
          "slow " + pool,
          machine -> {
            SimulatedRuntime process = machine.getRuntime();
            process.setMaxPoolDelay(pool, maxDelay);
            undoLater(() -> process.setMaxPoolDelay(pool, Duration.ofMillis(1)));
          });
    }
  }

  public void jumpClock() {
    Machine machine = environment.pickFrom(environment.getMachines());
    Duration offset = Duration.ofSeconds(environment.pick(-86_400, -700, -3, 3, 700, 86_400));
    environment.trace("clock of {} is off by {}", machine, offset);
    machine.setWallClockOffset(offset);
    undoLater(() -> machine.setWallClockOffset(Duration.ZERO));
  }

  public void degradeNetwork() {
    NetworkConditions conditions =
        new NetworkConditions(
            Duration.ofMillis(environment.pick(1, 10, 40)),
            random.nextDouble(0.2),
            random.nextDouble(0.1),
            random.nextDouble(0.2),
            Duration.ofMillis(environment.pick(50, 500, 5000)));
    environment.trace("{}", conditions);
    environment.getNetwork().setConditions(conditions);
    undoLater(() -> environment.getNetwork().setConditions(NetworkConditions.RELIABLE));
  }

  /** Isolates one node, cuts random one-way links, or cuts all links. */
  public void partitionNetwork() {
    if (partitioned) {
      return;
    }
    partitioned = true;
    List<NodeId> nodes = environment.getMachines().stream().map(Machine::getId).toList();
    NodeId isolated = environment.pickFrom(nodes);
    int kind = environment.pick(0, 0, 1, 1, 2);
    environment.trace("partition of kind {} around {}", kind, isolated);
    if (kind == 0) {
      environment.getNetwork().isolate(isolated);
    } else if (kind == 1) {
      for (int count = random.nextInt(1, 2 * nodes.size()); count > 0; count--) {
        environment
            .getNetwork()
            .blockLink(environment.pickFrom(nodes), environment.pickFrom(nodes));
      }
    } else {
      environment.getNetwork().setDropFilter(_ -> true);
    }
    long startNanos = environment.getScheduler().getNanoTime();
    undoLater(
        () -> {
          environment.trace("partition ends");
          partitioned = false;
          environment.getNetwork().heal();
          if (kind == 2) {
            history.outages.add(
                new History.Outage(startNanos, environment.getScheduler().getNanoTime()));
          }
        });
  }

  public void disturbClients() {
    environment.setClientFaultProbability(random.nextDouble(0.4));
    undoLater(() -> environment.setClientFaultProbability(0));
  }

  private SimulatedSink.Topic pickTopic() {
    List<FeedRecord> pushed =
        history.feeds.stream().filter(feed -> feed.spec.sink() != null).toList();
    return environment.getSink().getTopic(environment.pickFrom(pushed).spec.sink().topic());
  }

  /** Makes a sink lose, delay and duplicate requests, which may then outlive their sender. */
  public void disturbSink() {
    SimulatedSink.Topic topic = pickTopic();
    topic.setFaultRate(random.nextDouble(0.4));
    topic.setRequestDelay(Duration.ofMillis(environment.pick(1, 100, 3000)));
    undoLater(
        () -> {
          topic.setFaultRate(0);
          topic.setRequestDelay(Duration.ofMillis(1));
        });
  }

  public void stopSink() {
    environment.trace("a sink is down");
    SimulatedSink.Topic topic = pickTopic();
    topic.setReachable(false);
    undoAfter(environment.drawDelay(LONG.multipliedBy(4)), () -> topic.setReachable(true));
  }

  public void transferLeadership() {
    Machine machine = environment.pickFrom(environment.getMachines());
    if (machine.isReady()) {
      for (ReplicaStatus status : machine.getNode().getReplication().getStatuses()) {
        Membership membership = status.membership();
        if (membership != null && random.nextBoolean()) {
          machine
              .getNode()
              .getReplication()
              .transferLeadership(status.shardId(), environment.pickFrom(membership.voters()));
        }
      }
    }
  }

  public void addMachine() {
    if (environment.getMachines().size() < MAX_MACHINE_COUNT) {
      environment.addMachine();
    }
  }

  private void damageDisk(String faultName, Consumer<Machine> damage) {
    if (inspector.findReplicationProblem().isEmpty()) {
      onRunningMachine(
          faultName,
          machine -> {
            damagedMachine = machine;
            damage.accept(machine);
          });
    }
  }

  public void wipeDisk() {
    damageDisk(
        "empty disk",
        machine -> {
          stopTemporarily(machine, Machine::losePower);
          machine.getSimulatedNode().wipeDisk();
        });
  }

  /** Ends one machine for good, and adds another in its place. */
  public void destroyMachine() {
    if (environment.getMachines().size() < MAX_MACHINE_COUNT) {
      damageDisk(
          "destroyed",
          machine -> {
            machine.retire();
            environment.addMachine();
          });
    }
  }

  /** Takes a backup of one machine, or restores one of its earlier backups. */
  public void backUpOrRollBackDisk() {
    Machine backedUp = environment.pickFrom(environment.getMachines());
    damageDisk(
        "old disk",
        machine -> {
          List<SimulatedNode.Backup> candidates = backups.getOrDefault(machine.getId(), List.of());
          stopTemporarily(machine, random.nextBoolean() ? Machine::kill : Machine::losePower);
          if (!candidates.isEmpty()) {
            machine.getSimulatedNode().restoreBackup(environment.pickFrom(candidates));
          }
        });
    backups
        .computeIfAbsent(backedUp.getId(), _ -> new ArrayList<>())
        .add(backedUp.getSimulatedNode().createBackup());
  }

  /**
   * The operator's override, for suspects that wait for a replica that no longer exists. It is
   * applied only to disks that are intact, and only after a disk was lost.
   */
  public void trustIntactDisks() {
    if (damagedMachine != null) {
      for (Machine machine : environment.getReadyMachines()) {
        if (!machine.equals(damagedMachine)) {
          environment.trace("trusting the disk of {}", machine);
          machine.getNode().getReplication().trustDisk();
        }
      }
    }
  }
}
