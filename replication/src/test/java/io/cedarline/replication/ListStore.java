package io.cedarline.replication;

import io.cedarline.common.id.ShardId;
import io.cedarline.replication.ListStateMachine.Snapshot;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Stores one snapshot per group. A child without one starts from its nearest ancestor's. */
final class ListStore implements StateMachineFactory {
  private static final Path DIRECTORY = Path.of("/data/lists");

  /** If this file exists, recovery needs free space for a copy of it. */
  static final Path PENDING_REWRITE = Path.of("/data/pending-rewrite");

  private static final String EXPORT_NAME = "snapshot";

  private final Disk disk;
  private final History history;
  private final Map<ShardId, ListStateMachine> openMachines = new TreeMap<>();
  private int exportPaddingBytes;
  private int installCount;

  ListStore(Disk disk, History history) {
    this.disk = disk;
    this.history = history;
  }

  Optional<ListStateMachine> findMachine(long hash) {
    return openMachines.values().stream()
        .filter(machine -> machine.getGroup().getShardId().range().contains(hash))
        .findFirst();
  }

  ListStateMachine getMachine(ShardId shardId) {
    return openMachines.get(shardId);
  }

  int getInstallCount() {
    return installCount;
  }

  void setExportPaddingBytes(int byteCount) {
    exportPaddingBytes = byteCount;
  }

  void unregister(ShardId shardId) {
    openMachines.remove(shardId);
  }

  void saveSnapshot(ShardId shardId, Snapshot snapshot) {
    getFile(DIRECTORY.resolve(shardId.toString())).write(snapshot);
  }

  void exportSnapshot(Path directory, Snapshot snapshot) {
    getFile(directory.resolve(EXPORT_NAME)).write(snapshot);
    disk.createDirectories(directory.resolve("nested"));
    try (DiskFile padding = disk.create(directory.resolve("nested/padding"))) {
      padding.preallocate(exportPaddingBytes);
    }
  }

  private AtomicFile<Snapshot> getFile(Path path) {
    return new AtomicFile<>(disk, path, 1, Snapshot.CODEC);
  }

  Stream<ShardId> listSnapshots() {
    return disk.list(DIRECTORY).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> !name.endsWith(".tmp"))
        .map(ShardId::parse);
  }

  private void deleteSnapshots(Predicate<ShardId> filter) {
    listSnapshots()
        .filter(filter)
        .forEach(shardId -> disk.delete(DIRECTORY.resolve(shardId.toString())));
    disk.syncDirectory(DIRECTORY);
  }

  private static boolean covers(ShardId outer, ShardId inner) {
    return outer.equals(inner) || outer.isAncestorOf(inner);
  }

  private void requireClosed(ShardId shardId) {
    if (openMachines.keySet().stream().anyMatch(shardId::overlaps)) {
      history.recordViolation("an open state machine overlaps " + shardId);
    }
  }

  @Override
  public List<ShardId> recover(List<ShardId> hostedShards) {
    disk.createDirectories(DIRECTORY);
    if (disk.exists(PENDING_REWRITE)) {
      Path target = PENDING_REWRITE.resolveSibling("rewritten");
      try (DiskFile file = disk.exists(target) ? disk.open(target) : disk.create(target)) {
        file.preallocate(disk.getFileSize(PENDING_REWRITE));
      }
      disk.delete(PENDING_REWRITE);
    }
    deleteSnapshots(stored -> hostedShards.stream().noneMatch(hosted -> covers(stored, hosted)));
    return List.of();
  }

  @Override
  public CompletableFuture<StateMachine> open(ReplicatedGroup group) {
    requireClosed(group.getShardId());
    Snapshot snapshot =
        listSnapshots()
            .filter(stored -> covers(stored, group.getShardId()))
            .min(Comparator.comparingLong(stored -> stored.range().size()))
            .map(stored -> getFile(DIRECTORY.resolve(stored.toString())).read())
            .orElse(new Snapshot(0, List.of()));
    ListStateMachine machine = new ListStateMachine(this, group, history, snapshot);
    openMachines.put(group.getShardId(), machine);
    return CompletableFuture.completedFuture(machine);
  }

  @Override
  public void installCopy(ShardId shardId, Path directory) {
    requireClosed(shardId);
    installCount++;
    saveSnapshot(shardId, getFile(directory.resolve(EXPORT_NAME)).read());
  }

  @Override
  public void delete(ShardId shardId) {
    requireClosed(shardId);
    deleteSnapshots(stored -> covers(shardId, stored));
  }
}
