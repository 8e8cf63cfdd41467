package io.cedarline.storage.log;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.log.RestartMarker.Position;
import io.cedarline.storage.log.RestoreRecord.Evidence;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that a directory holds, rebuilt in memory for a new incarnation. Recovery reads the
 * manifest and the write-ahead log, but no segment. It changes nothing that either refers to.
 *
 * @param sequence the last batch that the registry includes
 * @param endedRun the previous run, if this one has another continuity id
 * @param evidence what this start, or an earlier one whose groups are still suspect, has found
 * @param unreadableOffsets the sectors of the write-ahead log whose reads failed
 * @param isWalFilled whether that log has no blank sector
 */
record LogRecovery(
    GroupRegistry registry,
    long sequence,
    Incarnation incarnation,
    @Nullable Incarnation endedRun,
    DiskStatus status,
    Optional<Evidence> evidence,
    List<Long> unreadableOffsets,
    boolean isWalFilled) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  static LogRecovery recover(
      LogDirectory directory,
      RestartMarker marker,
      LogStoreOptions options,
      RandomGenerator random) {
    // A killed process may have renamed a manifest into place without syncing the directory.
    directory.disk().syncDirectory(directory.path());
    AtomicFile<Manifest> manifestFile = directory.getManifestFile();
    if (manifestFile.exists()) {
      return replay(directory, manifestFile.read(), marker, options, generateUuid(random));
    }
    if (directory.disk().exists(directory.getWalPath())) {
      throw new CorruptDataException("[" + manifestFile.path() + "] is missing");
    }
    UUID diskId = generateUuid(random);
    UUID incarnationId = generateUuid(random);
    return new LogRecovery(
        new GroupRegistry(new SegmentTable(directory, 1), options.segmentBytes()),
        0,
        new Incarnation(diskId, incarnationId, 1, incarnationId, null),
        null,
        DiskStatus.EMPTY,
        Optional.empty(),
        List.of(),
        false);
  }

  private static UUID generateUuid(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong());
  }

  private static LogRecovery replay(
      LogDirectory directory,
      Manifest manifest,
      RestartMarker marker,
      LogStoreOptions options,
      UUID incarnationId) {
    Incarnation previous = manifest.incarnation();
    long number = previous.number() + 1;
    GroupRegistry registry =
        new GroupRegistry(new SegmentTable(directory, number), options.segmentBytes());
    registry.putGroups(manifest.groups(), manifest.segments());
    WriteAheadLog.Replay replay = WriteAheadLog.replay(directory, manifest, registry::apply);
    boolean isSuperseded = directory.disk().exists(directory.getSupersededPath());
    Optional<Position> position = isSuperseded ? Optional.empty() : marker.read(previous.diskId());
    Optional<UUID> predecessorId =
        position.filter(each -> isCurrent(previous, replay, each)).map(Position::incarnation);
    if (replay.interrupted() && predecessorId.isEmpty()) {
      // The error may be transient, and a start would retire what may be the last copy of a write.
      throw new CorruptDataException(
          ("[%s] may hold acknowledged writes in an unreadable sector;"
                  + " reads of %d sectors failed with an I/O error, the first at offset %d")
              .formatted(
                  directory.getWalPath(),
                  replay.unreadableOffsets().size(),
                  replay.unreadableOffsets().getFirst()));
    }
    boolean lacksBatches =
        !replay.damaged() && position.map(Position::incarnation).equals(Optional.of(previous.id()));
    Set<Evidence> evidence = EnumSet.noneOf(Evidence.class);
    if (predecessorId.isEmpty()
        && (lacksBatches || replay.erased() || marker.hasLaterRun(previous))) {
      evidence.add(Evidence.ROLLED_BACK);
    } else if (predecessorId.isEmpty() && directory.getFingerprint().isCopied()) {
      evidence.add(Evidence.COPIED);
    }
    if (isSuperseded && !registry.listGroups().isEmpty()) {
      evidence.add(Evidence.ROLLED_BACK);
    }
    if (registry.listGroups().stream().anyMatch(group -> group.getHardState().suspect())) {
      directory.listRestoreRecords().forEach(record -> evidence.add(record.evidence()));
    }
    for (GroupState group : registry.listGroups()) {
      if (predecessorId.isEmpty()) {
        group.markSuspect();
      }
      // An unreadable frame may have held changes of any group.
      if (replay.damaged() || !hasAllSegments(group)) {
        LOGGER.error(
            "The log of shard [{}] is corrupt: {}",
            group.getShard(),
            replay.damaged() ? "the write-ahead log is damaged" : "a segment file is incomplete");
        group.markCorrupt();
      }
    }
    return new LogRecovery(
        registry,
        replay.lastSequence(),
        new Incarnation(
            previous.diskId(),
            predecessorId.isPresent() ? previous.continuityId() : incarnationId,
            number,
            incarnationId,
            predecessorId.orElse(null)),
        predecessorId.isPresent() ? null : previous,
        predecessorId.isPresent() ? DiskStatus.CURRENT : DiskStatus.SUSPECT,
        evidence.stream().findFirst(),
        replay.unreadableOffsets(),
        replay.filled());
  }

  private static boolean isCurrent(
      Incarnation incarnation, WriteAheadLog.Replay replay, Position marker) {
    if (marker.incarnation().equals(incarnation.id())) {
      return !replay.damaged() && replay.lastSequence() >= marker.sequence();
    }
    return marker.incarnation().equals(incarnation.predecessorId());
  }

  private static boolean hasAllSegments(GroupState group) {
    for (GroupState.Slice slice : group.listSlices(0, Long.MAX_VALUE)) {
      Segment segment = slice.segment();
      if (segment.getLastIndex() < slice.lastIndex()
          || !segment.getFile().isPresent(segment.getInfo())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Makes the recovered state durable under the new incarnation, which retires every frame in the
   * write-ahead log, and deletes the segment files that no group needs.
   */
  void commit(Checkpointer checkpointer) {
    LogDirectory directory = checkpointer.directory();
    Disk disk = directory.disk();
    List<Segment> releasedSegments = registry.getSegmentTable().takeReleasedSegments();
    Set<Path> referencedPaths = new TreeSet<>();
    for (List<Segment> segments :
        List.of(releasedSegments, registry.getSegmentTable().listSegments())) {
      segments.forEach(segment -> referencedPaths.add(segment.getFile().path()));
    }
    for (Path path : disk.list(directory.getSegmentsPath())) {
      if (!referencedPaths.contains(path)) {
        disk.delete(path);
      }
    }
    // The checkpoint syncs the directory.
    directory.setRestoreRecord(evidence);
    checkpointer.writeCheckpoint(registry.captureSnapshot(sequence));
    disk.delete(directory.getSupersededPath());
    directory.getFingerprint().renewFile();
    // The frames that released these segments may have been only in the page cache until now.
    releasedSegments.forEach(Segment::delete);
    if (!unreadableOffsets.isEmpty()) {
      LOGGER.warn(
          "Overwriting {} unreadable, unused sectors of [{}], the first at offset {}",
          unreadableOffsets.size(),
          directory.getWalPath(),
          unreadableOffsets.getFirst());
      WriteAheadLog.overwriteSectors(directory, unreadableOffsets);
    }
  }
}
