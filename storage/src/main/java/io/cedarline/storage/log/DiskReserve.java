package io.cedarline.storage.log;

import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.disk.DiskFullException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of zeros that is deleted when the disk is nearly full, so that checkpoints, flushes and
 * search index commits can still run and release history. The checkpoint thread owns it.
 *
 * <p>With a reserve of R, and F the free space including the file: the node reports F - 2R as
 * usable, builds the file while that is positive, and deletes it when F falls below 1.5R.
 *
 * <p>A second file, of 0.75R, is deleted only by a start that lacks that much space: a running
 * node, or another program, can use up everything else.
 */
final class DiskReserve {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskReserve.class);

  /** Keeps an update short, because checkpoints wait for it. */
  private static final long MAX_GROWTH_BYTES = 32 << 20;

  private final LogDirectory directory;
  private final Disk disk;
  private final Path path;
  private final Path startPath;
  private final long reserveBytes;
  private volatile long usableBytes;

  DiskReserve(LogDirectory directory, long reserveBytes) {
    this.directory = directory;
    this.reserveBytes = reserveBytes;
    disk = directory.disk();
    path = directory.getReservePath();
    startPath = directory.getStartReservePath();
  }

  /** Any thread may call this. */
  long getUsableBytes() {
    return usableBytes;
  }

  void update() {
    long fileBytes = measureFile(path);
    long freeBytes = disk.getUsableBytes(directory.path()) + fileBytes;
    usableBytes = Math.max(0, freeBytes - 2 * reserveBytes);
    if (freeBytes - fileBytes < reserveBytes / 2) {
      release();
    } else if (usableBytes > 0 && fileBytes < reserveBytes) {
      growFile(path, fileBytes, reserveBytes);
    } else if (usableBytes > getStartBytes()) {
      growFile(startPath, measureFile(startPath), getStartBytes());
    }
  }

  private long getStartBytes() {
    return reserveBytes * 3 / 4;
  }

  private long measureFile(Path file) {
    return disk.exists(file) ? disk.getFileSize(file) : 0;
  }

  private void growFile(Path target, long currentBytes, long targetBytes) {
    if (currentBytes >= targetBytes) {
      return;
    }
    try (DiskFile file = currentBytes > 0 ? disk.open(target) : disk.create(target)) {
      file.preallocate(Math.min(targetBytes, currentBytes + MAX_GROWTH_BYTES));
    } catch (DiskFullException _) {
      release();
    }
  }

  /** Makes room for the checkpoint of a start, and for opening the node's other stores. */
  void prepareStart() {
    if (disk.getUsableBytes(directory.path()) < getStartBytes() && disk.exists(startPath)) {
      LOGGER.warn("The disk of [{}] is full; releasing the reserve for a start", directory.path());
      disk.delete(startPath);
    }
  }

  void release() {
    usableBytes = 0;
    if (disk.exists(path)) {
      LOGGER.warn("The disk of [{}] is nearly full; releasing the reserve", directory.path());
      disk.delete(path);
    }
  }
}
