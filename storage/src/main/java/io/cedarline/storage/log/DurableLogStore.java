package io.cedarline.storage.log;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.raft.HardState;
import io.cedarline.raft.Membership;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The {@link LogStore} in a directory of a {@link Disk}. Thread-safe. */
public final class DurableLogStore implements LogStore {
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Disk.Lock directoryLock;
  private final LogDirectory directory;
  private final UUID diskId;
  private final UUID continuityId;
  private final long runNumber;
  private final Map<UUID, Long> lastRunNumbers;
  private final DiskStatus diskStatus;
  private final DiskReserve reserve;
  private final LogExecutors executors;
  private final GroupCommitter committer;
  private final LogCopier copier;

  private DurableLogStore(
      NodeRuntime runtime,
      LogDirectory directory,
      Disk.Lock directoryLock,
      RestartMarker marker,
      LogStoreOptions options) {
    this.directoryLock = directoryLock;
    this.directory = directory;
    LogRecovery recovery = LogRecovery.recover(directory, marker, options, runtime.createRandom());
    Incarnation incarnation = recovery.incarnation();
    diskId = incarnation.diskId();
    continuityId = incarnation.continuityId();
    runNumber = incarnation.number();
    diskStatus = recovery.status();
    reserve = new DiskReserve(directory, options.reserveBytes());
    reserve.prepareStart();
    lastRunNumbers = EndedContinuities.recordEnd(directory, recovery.endedRun());
    Checkpointer checkpointer = new Checkpointer(directory, incarnation, options, reserve);
    recovery.commit(checkpointer);
    WriteAheadLog wal =
        WriteAheadLog.open(directory, options.walBytes(), incarnation.id(), recovery.isWalFilled());
    RestartMarker.Writer markerWriter =
        marker.openWriter(incarnation, recovery.sequence(), diskStatus);
    executors = new LogExecutors(runtime);
    committer =
        new GroupCommitter(
            recovery.registry(), recovery.sequence(), wal, markerWriter, checkpointer, executors);
    copier = new LogCopier(directory, options, committer, executors);
    checkSpace();
  }

  /**
   * Locks {@code directory} and recovers or creates the store in it. Blocks.
   *
   * @throws io.cedarline.common.codec.CorruptDataException if the manifest is lost, so that not
   *     even the list of groups is known; the node can then only start with an empty directory
   * @throws io.cedarline.common.codec.UnsupportedVersionException before any file is changed
   */
  public static DurableLogStore open(
      NodeRuntime runtime,
      Disk disk,
      Path directory,
      RestartMarker marker,
      LogStoreOptions options) {
    LogDirectory logDirectory = new LogDirectory(disk, directory);
    disk.createDirectories(logDirectory.getSegmentsPath());
    Disk.Lock lock = disk.lock(logDirectory.getLockPath());
    try {
      return new DurableLogStore(runtime, logDirectory, lock, marker, options);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Throws {@link CorruptDataException} if {@code directory} lacks its manifest or write-ahead log
   * although one of {@code stateDirectories} has content, if that log was erased after its first
   * batch, or if the directory of the manifest's segments is missing. Call it before {@link #open},
   * after which the original file no longer restores the data. Changes no file.
   */
  public static void requireLogForState(Disk disk, Path directory, List<Path> stateDirectories) {
    LogDirectory logDirectory = new LogDirectory(disk, directory);
    AtomicFile<Manifest> manifestFile = logDirectory.getManifestFile();
    Path walPath = logDirectory.getWalPath();
    // The root of a new file system holds only lost+found.
    List<Path> statePaths =
        stateDirectories.stream()
            .filter(disk::exists)
            .flatMap(stateDirectory -> disk.list(stateDirectory).stream())
            .filter(path -> !path.endsWith("lost+found"))
            .toList();
    for (Path file : List.of(manifestFile.path(), walPath)) {
      if (!disk.exists(file) && !statePaths.isEmpty()) {
        throw new CorruptDataException(
            "[%s] is missing, but [%s] holds data"
                .formatted(file, statePaths.getFirst().getParent()));
      }
    }
    Path segmentsPath = logDirectory.getSegmentsPath();
    if (!disk.exists(segmentsPath)
        && manifestFile.exists()
        && !manifestFile.read().segments().isEmpty()) {
      throw new CorruptDataException(
          "[%s] is missing, but [%s] lists files in it"
              .formatted(segmentsPath, manifestFile.path()));
    }
    // Up to release 0.3.0, a node that had logged nothing had no frame, and only a native library
    // in its state directory.
    boolean hasLoggedBatch =
        (manifestFile.exists() && manifestFile.read().sequence() > 0)
            || statePaths.stream().anyMatch(disk::isDirectory);
    if (hasLoggedBatch && !(disk.exists(walPath) && WriteAheadLog.hasFrame(logDirectory))) {
      throw new CorruptDataException(
          "[%s] was emptied or overwritten, and may have held acknowledged writes"
              .formatted(walPath));
    }
  }

  private void checkSpace() {
    reserve.update();
    executors.scheduleOnCheckpointThread(SPACE_CHECK_INTERVAL, this::checkSpace);
  }

  private GroupLog createGroupLog(GroupState state) {
    return new DurableGroupLog(state, committer, copier);
  }

  private CompletableFuture<List<GroupLog>> submit(LogRecord record) {
    CompletableFuture<List<GroupLog>> result = new CompletableFuture<>();
    committer.submit(
        record, groups -> result.complete(groups.stream().map(this::createGroupLog).toList()));
    return result;
  }

  @Override
  public UUID getDiskId() {
    return diskId;
  }

  @Override
  public UUID getContinuityId() {
    return continuityId;
  }

  @Override
  public long getRunNumber() {
    return runNumber;
  }

  @Override
  public Map<UUID, Long> getLastRunNumbers() {
    return lastRunNumbers;
  }

  @Override
  public Optional<RestoreRecord> findRestoreRecord() {
    Collection<GroupLog> groups = getGroups().values();
    boolean hasCaughtUp =
        !groups.isEmpty() && groups.stream().noneMatch(group -> group.getHardState().suspect());
    return hasCaughtUp ? Optional.empty() : directory.listRestoreRecords().stream().findFirst();
  }

  @Override
  public void markSuperseded() {
    directory.disk().create(directory.getSupersededPath()).close();
    directory.disk().syncDirectory(directory.path());
  }

  @Override
  public void markRolledBack() {
    if (getGroups().values().stream().anyMatch(group -> group.getHardState().suspect())) {
      directory.setRestoreRecord(Optional.of(RestoreRecord.Evidence.ROLLED_BACK));
      directory.disk().syncDirectory(directory.path());
    }
  }

  @Override
  public CompletableFuture<Boolean> eraseEntries(ShardId shard, long lastIndex) {
    return committer.callWithRegistry(
        registry ->
            registry.listGroups().stream()
                    .anyMatch(
                        group -> group.getShard().equals(shard) && group.storesEntryUpTo(lastIndex))
                ? CompletableFuture.completedFuture(false)
                : committer.eraseWrittenFrames().thenApply(_ -> true));
  }

  @Override
  public DiskStatus getDiskStatus() {
    return diskStatus;
  }

  @Override
  public SortedMap<ShardId, GroupLog> getGroups() {
    SortedMap<ShardId, GroupLog> groups = new TreeMap<>();
    for (GroupState state : committer.callWithRegistry(GroupRegistry::listGroups)) {
      groups.put(state.getShard(), createGroupLog(state));
    }
    return groups;
  }

  @Override
  public CompletableFuture<GroupLog> createGroup(
      ShardId shard, ReplicaId replica, HardState hardState, Membership membership) {
    LogOutline outline = LogOutline.createEmpty(membership);
    GroupImage image =
        new GroupImage(shard, replica, hardState, false, outline, List.of(), List.of());
    return committer.callWithRegistry(
        registry -> {
          if (registry.contains(shard)) {
            throw new IllegalStateException("the log of shard [" + shard + "] already exists");
          }
          return submit(new LogRecord.Put(image, List.of())).thenApply(List::getFirst);
        });
  }

  @Override
  public CompletableFuture<Void> deleteGroup(ShardId shard) {
    return submit(new LogRecord.Delete(shard)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<List<GroupLog>> forkGroup(
      ShardId parent, long splitIndex, HardState childHardState) {
    return submit(new LogRecord.Fork(parent, splitIndex, childHardState));
  }

  @Override
  public CompletableFuture<GroupLog> installGroup(
      ShardId shard, ReplicaId replica, HardState hardState, Path directory) {
    return copier.install(shard, replica, hardState, directory).thenApply(this::createGroupLog);
  }

  @Override
  public boolean isOverloaded() {
    return committer.isOverloaded();
  }

  @Override
  public Duration measureSyncDelay() {
    return committer.measureSyncDelay();
  }

  @Override
  public boolean isExhausted() {
    return reserve.getUsableBytes() == 0 && committer.isWalNearlyFull();
  }

  @Override
  public long getUsableBytes() {
    return reserve.getUsableBytes();
  }

  @Override
  public CompletableFuture<Void> releaseReserve() {
    return CompletableFuture.runAsync(reserve::release, executors::executeOnCheckpointThread);
  }

  @Override
  public void close() {
    executors.stop(committer::closeFiles);
    directoryLock.close();
  }
}
