package io.cedarline.simulation.fault;

import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.id.ShardId;
import io.cedarline.replication.ReplicaState;
import io.cedarline.shard.Document;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.simulation.cluster.ClusterInspector;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import io.cedarline.storage.disk.SimulatedDisk;
import io.cedarline.storage.document.StoreBatch;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Full, failing, empty, old and damaged disks. Only one disk at a time loses synced data: the next
 * such fault waits until the cluster has restored all its replicas.
 */
public final class DiskFaults {
  private static final Path LOG_DIRECTORY = Path.of("/data/log");
  private static final int MAX_FREE_BYTES = 150_000;

  private final Environment environment;
  private final RandomGenerator random;
  private final FaultTimer timer;
  private final ClusterInspector inspector;
  private final DiskOverride override;
  private final Map<NodeId, List<SimulatedNode.Backup>> backups = new TreeMap<>();

  /** A flipped bit may stay unnoticed, so no other disk may lose data after it. */
  private boolean hasFlippedBit;

  private boolean rollbackPending;
  private boolean dataLossForbidden;

  public DiskFaults(
      Environment environment,
      FaultTimer timer,
      ClusterInspector inspector,
      DiskOverride override) {
    this.override = override;
    this.environment = environment;
    this.timer = timer;
    this.inspector = inspector;
    random = environment.getRandom();
  }

  public void failFsync(Machine machine) {
    machine.failNextFsync();
    timer.undoLater(
        () -> {
          machine.cancelDiskFaults();
          // A failed write to the document store stops only one replica, until the next restart.
          if (machine.hasFailedReplica() && random.nextBoolean()) {
            machine.kill();
          }
          machine.start();
        });
  }

  /** Restarts a node only for a failed replica whose group has no leader that could replace it. */
  public void restartIrreplaceableReplicas() {
    for (Machine machine : environment.getReadyMachines()) {
      if (machine.getNode().getReplication().getStatuses().stream()
          .anyMatch(
              status ->
                  status.state() == ReplicaState.FAILED && !override.hasLeader(status.shardId()))) {
        machine.kill();
        machine.start();
      }
    }
  }

  /** Makes the document store report a write stall, which stops its replicas from applying. */
  public void overloadStore(Machine machine) {
    AtomicBoolean overloaded = machine.getSimulatedNode().getOverloadFlag();
    overloaded.set(true);
    timer.undoLater(() -> overloaded.set(false));
  }

  public void fillDisk(Machine machine) {
    SimulatedDisk disk = machine.getSimulatedNode().getDisk();
    disk.setCapacity(disk.getUsedBytes() + random.nextInt(environment.pick(1, MAX_FREE_BYTES)));
    timer.undoAfter(
        environment.drawDelay(FaultTimer.LONG.multipliedBy(2)),
        () -> {
          environment.trace("the disk of {} has space again", machine);
          machine.getSimulatedNode().getDisk().removeCapacityLimit();
          machine.start();
        });
  }

  private boolean canLoseData() {
    return !hasFlippedBit
        && !rollbackPending
        && !dataLossForbidden
        && inspector.findReplicationProblem().isEmpty();
  }

  /** Prevents all later faults that lose synced data, unless one is still in effect. */
  boolean tryForbidDataLoss() {
    if (!canLoseData()) {
      return false;
    }
    dataLossForbidden = true;
    return true;
  }

  private boolean tryBeginDataLoss(Machine machine) {
    if (!canLoseData()) {
      environment.trace("skipped, because the cluster has no redundancy to spare");
      return false;
    }
    override.recordDataLoss(machine);
    return true;
  }

  public void wipeDisk(Machine machine) {
    if (canLoseData()) {
      wipeDiskUnconditionally(machine);
    }
  }

  void wipeDiskUnconditionally(Machine machine) {
    override.recordDataLoss(machine);
    timer.stopTemporarily(machine, Machine::losePower);
    machine.getSimulatedNode().wipeDisk();
  }

  /** Ends one machine per run permanently, so that seeds remain, and adds another. */
  public void destroyMachine(Machine machine) {
    if (environment.canAddMachine()
        && environment.getMachines().stream().noneMatch(Machine::isRetired)
        && tryBeginDataLoss(machine)) {
      machine.retire();
      environment.addMachine();
    }
  }

  /** Takes a backup of every machine, or restores one of this machine's backups. */
  public void backUpOrRollBackDisk(Machine machine) {
    List<SimulatedNode.Backup> candidates = backups.get(machine.getId());
    if (candidates == null || random.nextBoolean()) {
      environment.trace("took backups");
      for (Machine each : environment.getMachines()) {
        backups
            .computeIfAbsent(each.getId(), _ -> new ArrayList<>())
            .add(each.getSimulatedNode().createBackup());
      }
    } else if (tryBeginDataLoss(machine)) {
      restoreBackup(machine, environment.pickFrom(candidates));
    }
  }

  /**
   * Lets writes commit while one machine is down, then rolls {@code machine} back to before them
   * and stops a third. Without the rules for suspects, the first two would elect a leader that
   * lacks them.
   */
  public void rollBackRecentWrites(Machine machine) {
    List<Machine> others = new ArrayList<>(environment.getReadyMachines());
    others.remove(machine);
    if (!tryBeginDataLoss(machine)) {
      return;
    }
    Collections.shuffle(others, random);
    SimulatedNode.Backup backup = machine.getSimulatedNode().createBackup();
    others.get(0).kill();
    rollbackPending = true;
    timer.undoAfter(
        environment.drawDelay(Duration.ofSeconds(3)),
        () -> {
          environment.trace(
              "rolling back {}; starting {}; stopping {}", machine, others.get(0), others.get(1));
          rollbackPending = false;
          restoreBackup(machine, backup);
          machine.start();
          others.get(0).start();
          timer.undoAfter(
              environment.drawDelay(Duration.ofMillis(environment.pick(0, 0, 10, 60))),
              () -> timer.stopTemporarily(others.get(1), Machine::kill));
        });
  }

  private void restoreBackup(Machine machine, SimulatedNode.Backup backup) {
    timer.stopTemporarily(machine, random.nextBoolean() ? Machine::kill : Machine::losePower);
    override.recordReplicas(machine.getSimulatedNode());
    machine.getSimulatedNode().restoreBackup(backup);
    machine.getSimulatedNode().getDisk().removeCapacityLimit();
  }

  /** Flips one bit in the write-ahead log, a segment or the manifest, and often restarts. */
  public void flipLogBit(Machine machine) {
    SimulatedDisk disk = machine.getSimulatedNode().getDisk();
    Path file =
        environment.pickFrom(
            disk.listAllFiles().stream()
                .filter(path -> path.startsWith(LOG_DIRECTORY) && disk.getFileSize(path) > 0)
                .toList());
    if (tryBeginDataLoss(machine)) {
      environment.trace("flipped a bit of {}", file);
      hasFlippedBit = true;
      machine.permitFailedReplicas();
      disk.flipBit(file, random.nextLong(disk.getFileSize(file) * Byte.SIZE));
      if (random.nextInt(4) > 0) {
        timer.stopTemporarily(machine, Machine::kill);
      }
    }
  }

  /** Changes, adds or removes one replica's copy of a document, with a valid checksum. */
  public void alterDocument(UUID indexUuid, String documentId) {
    ShardId shard =
        environment
            .getLatestState()
            .findRoute(indexUuid, RoutingHash.compute(documentId))
            .orElseThrow()
            .shardId();
    Machine machine =
        environment.pickFrom(
            environment.getReadyMachines().stream()
                .filter(each -> each.getNode().getLocalShards().findReplica(shard).isPresent())
                .toList());
    StoredValue value =
        random.nextBoolean()
            ? null
            : new StoredValue.Live(new Document(1, 0, "{}".getBytes(StandardCharsets.UTF_8)));
    environment.trace("set {} to {} on {}", documentId, value, machine);
    StoreBatch batch = new StoreBatch();
    new StoreChange(TableKey.ofDocument(indexUuid, documentId), value).addTo(batch);
    machine.getSimulatedNode().getDocumentStore(shard).write(batch);
  }
}
