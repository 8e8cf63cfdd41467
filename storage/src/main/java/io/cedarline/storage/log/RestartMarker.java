package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Checksums;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * The file that records the last position that the node reported as durable, so that a restart can
 * tell a current disk from an old copy. It is never synced, and must therefore be on a file system
 * that does not survive a reboot, such as /run or /dev/shm.
 *
 * <p>Layout: format version (1 byte), scope (16), incarnation (16), batch sequence number (8),
 * CRC32C (4). A marker of another version or scope proves nothing, and counts as missing.
 *
 * <p>A copy of the disk at another path has another marker, so a run there leaves this one valid.
 * The sibling file {@code DISK_ID.latest} therefore holds the {@link LatestRun} of the disk, as an
 * {@link AtomicFile} of JSON. No other marker counts.
 *
 * @param scopeId the scope of the file that the previous run left at {@code path}
 * @param scopeByFile yields an id that changes whenever the file is replaced, and at every boot
 */
public record RestartMarker(Disk disk, Path path, UUID scopeId, Function<Path, UUID> scopeByFile) {
  private static final int FORMAT_VERSION = 2;
  private static final int LATEST_RUN_FORMAT_VERSION = 1;
  private static final int FILE_BYTES = 1 + 16 + 16 + 8 + Checksums.CHECKSUM_BYTES;

  /** A batch of one run of the store. */
  record Position(UUID incarnation, long sequence) {}

  /** The file name of a run's marker, and its {@link Incarnation#number}. */
  record LatestRun(String markerName, long number) {}

  /** For a {@code disk} whose files have no identity. */
  public RestartMarker(Disk disk, Path path, UUID scopeId) {
    this(disk, path, scopeId, _ -> scopeId);
  }

  /** Returns the recorded position, unless the file is missing, unreadable or superseded. */
  Optional<Position> read(UUID diskId) {
    if (!disk.exists(path) || disk.getFileSize(path) < FILE_BYTES || isSuperseded(diskId)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(path)) {
      byte[] bytes = file.read(0, FILE_BYTES);
      BinaryReader input = new BinaryReader(bytes);
      return Checksums.isValid(bytes, 0, FILE_BYTES)
              && input.readByte() == FORMAT_VERSION
              && input.readUuid().equals(scopeId)
          ? Optional.of(new Position(input.readUuid(), input.readLong()))
          : Optional.empty();
    }
  }

  private AtomicFile<LatestRun> getLatestRunFile(UUID diskId) {
    return new AtomicFile<>(
        disk,
        path.resolveSibling(diskId + ".latest"),
        LATEST_RUN_FORMAT_VERSION,
        Codec.ofJson(LatestRun.class));
  }

  private Optional<LatestRun> readLatestRun(UUID diskId) {
    try {
      return Optional.of(getLatestRunFile(diskId)).filter(AtomicFile::exists).map(AtomicFile::read);
    } catch (CorruptDataException _) {
      // It names no marker, so the disk is suspect.
      return Optional.of(new LatestRun("", 0));
    }
  }

  private boolean isSuperseded(UUID diskId) {
    return readLatestRun(diskId).filter(run -> !path.endsWith(run.markerName())).isPresent();
  }

  /** Returns whether a copy of the disk has had a later run than {@code incarnation}. */
  boolean hasLaterRun(Incarnation incarnation) {
    return readLatestRun(incarnation.diskId())
        .filter(run -> run.number() > incarnation.number())
        .isPresent();
  }

  /**
   * Starts the marker of a run, whose recovery must be durable. It is a new file with a new scope,
   * so that the bytes of an earlier run are invalid in it. A suspect run becomes the latest only
   * through {@link Writer#recordLatestRun}, because the cluster may yet refuse it.
   */
  Writer openWriter(Incarnation incarnation, long sequence, DiskStatus status) {
    disk.createDirectories(Objects.requireNonNull(path.getParent()));
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    Writer writer =
        new Writer(disk.create(temporaryPath), scopeByFile.apply(temporaryPath), incarnation);
    if (status != DiskStatus.SUSPECT) {
      writer.recordLatestRun();
    }
    writer.write(sequence);
    disk.rename(temporaryPath, path);
    return writer;
  }

  /** The marker of one run. The log thread owns it. */
  final class Writer implements AutoCloseable {
    private final DiskFile file;
    private final UUID fileScopeId;
    private final Incarnation incarnation;
    private boolean latestRunRecorded;

    private Writer(DiskFile file, UUID fileScopeId, Incarnation incarnation) {
      this.file = file;
      this.fileScopeId = fileScopeId;
      this.incarnation = incarnation;
    }

    /**
     * Invalidates the markers of all other copies of the disk. Only the first call counts, because
     * a copy may have replaced this run since.
     */
    void recordLatestRun() {
      if (!latestRunRecorded) {
        latestRunRecorded = true;
        getLatestRunFile(incarnation.diskId())
            .write(new LatestRun(path.getFileName().toString(), incarnation.number()));
      }
    }

    /** Each update is one write within a page, which the death of the process cannot tear. */
    void write(long sequence) {
      BinaryWriter output =
          new BinaryWriter(FILE_BYTES).writeByte(FORMAT_VERSION).writeUuid(fileScopeId);
      file.write(
          0, Checksums.appendChecksum(output.writeUuid(incarnation.id()).writeLong(sequence)));
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
