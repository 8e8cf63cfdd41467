package io.cedarline.storage.log;

import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The names of the files of a log store. */
record LogDirectory(Disk disk, Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDirectory.class);

  Path getLockPath() {
    return path.resolve("lock");
  }

  Path getWalPath() {
    return path.resolve("wal");
  }

  Path getReservePath() {
    return path.resolve("reserve");
  }

  Path getStartReservePath() {
    return path.resolve("start-reserve");
  }

  Path getSupersededPath() {
    return path.resolve("superseded");
  }

  Path getEndedContinuitiesPath() {
    return path.resolve("ended-continuities");
  }

  Path getSegmentsPath() {
    return path.resolve("segments");
  }

  DirectoryFingerprint getFingerprint() {
    return new DirectoryFingerprint(disk, path);
  }

  RestoreRecord getRestoreRecord(RestoreRecord.Evidence evidence) {
    return new RestoreRecord(evidence, path.resolve(evidence.fileName));
  }

  /** Returns the existing records, the stronger evidence first. */
  List<RestoreRecord> listRestoreRecords() {
    return Stream.of(RestoreRecord.Evidence.values())
        .map(this::getRestoreRecord)
        .filter(record -> disk.exists(record.path()))
        .toList();
  }

  SegmentFile getSegmentFile(long segmentId) {
    return SegmentFile.locate(disk, getSegmentsPath(), segmentId);
  }

  AtomicFile<Manifest> getManifestFile() {
    return new AtomicFile<>(
        disk,
        path.resolve("manifest"),
        Manifest.OLDEST_FORMAT_VERSION,
        Manifest.FORMAT_VERSION,
        Manifest.CODEC);
  }

  /** Replaces all restore records by that of {@code evidence}. The caller syncs the directory. */
  void setRestoreRecord(Optional<RestoreRecord.Evidence> evidence) {
    RestoreRecord current = evidence.map(this::getRestoreRecord).orElse(null);
    if (current != null) {
      LOGGER.warn(
          "The data directory was restored, copied or moved, as [{}] records; it may lack"
              + " acknowledged writes",
          current.path());
      disk.create(current.path()).close();
      LOGGER.warn(current.describeEffect());
    }
    listRestoreRecords().stream()
        .filter(record -> !record.equals(current))
        .forEach(record -> disk.delete(record.path()));
  }
}
