package io.cedarline.storage.log;

import static io.cedarline.storage.log.WriteAheadLog.SECTOR_BYTES;

import io.cedarline.storage.disk.DiskFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Reads a file, with zeros for each sector whose read fails. One thread owns an instance. */
final class SectorReader {
  private final DiskFile file;
  private final NavigableSet<Long> unreadableOffsets = new TreeSet<>();

  SectorReader(DiskFile file) {
    this.file = file;
  }

  byte[] readBytes(long offset, int length) {
    try {
      return file.read(offset, length);
    } catch (UncheckedIOException _) {
      return readEachSector(offset, length);
    }
  }

  private byte[] readEachSector(long offset, int length) {
    byte[] bytes = new byte[length];
    long end = offset + length;
    for (long sector = offset - offset % SECTOR_BYTES; sector < end; sector += SECTOR_BYTES) {
      long start = Math.max(sector, offset);
      int byteCount = (int) (Math.min(sector + SECTOR_BYTES, end) - start);
      try {
        System.arraycopy(file.read(start, byteCount), 0, bytes, (int) (start - offset), byteCount);
      } catch (UncheckedIOException _) {
        unreadableOffsets.add(sector);
      }
    }
    return bytes;
  }

  List<Long> listUnreadableOffsets() {
    return List.copyOf(unreadableOffsets);
  }
}
