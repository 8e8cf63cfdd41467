package io.cedarline.storage.log;

import static io.cedarline.storage.log.WriteAheadLog.HEADER_BYTES;
import static io.cedarline.storage.log.WriteAheadLog.SCAN_BUFFER_BYTES;
import static io.cedarline.storage.log.WriteAheadLog.SECTOR_BYTES;

import io.cedarline.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Fills the unused sectors of a write-ahead log with stale frames. A torn write leaves old or new
 * content, so a blank sector, whose bits are all equal, was then erased.
 */
final class WalFiller {
  private static final byte[] FILLER = WriteAheadLog.encodeStaleFrame(1);

  /** Marks a file that may have unused blank sectors. Every start of release 0.4.0 writes it. */
  private static final byte[] UNFILLED_MARKER = WriteAheadLog.encodeStaleFrame(0);

  private WalFiller() {}

  /** Finds the blank sectors of a file. One thread owns an instance. */
  static final class Scan {
    private final BitSet blankSectors = new BitSet();
    private boolean hasFiller;
    private boolean endsWithFiller;
    private boolean endsUnfilled;

    /**
     * Receives each sector in order. That at {@code fileOffset} is at {@code offset} of {@code
     * bytes}.
     */
    void addSector(long fileOffset, byte[] bytes, int offset) {
      endsWithFiller = hasHeaderOf(FILLER, bytes, offset);
      hasFiller |= endsWithFiller;
      endsUnfilled = hasHeaderOf(UNFILLED_MARKER, bytes, offset);
      if (isBlank(bytes, offset)) {
        blankSectors.set((int) (fileOffset / SECTOR_BYTES));
      }
    }

    /** Returns whether the file has no blank sector, so that it needs no filling. */
    boolean isComplete() {
      return blankSectors.isEmpty();
    }

    /** Returns whether the fillers show that the file had no blank sector when it was opened. */
    boolean wasFilled() {
      return hasFiller && !endsUnfilled;
    }

    /**
     * Returns the offsets of the blank sectors, and of the end of a file that may have been
     * truncated.
     */
    NavigableSet<Long> listMissingOffsets(long fileSize) {
      NavigableSet<Long> offsets = new TreeSet<>();
      blankSectors.stream().forEach(sector -> offsets.add((long) sector * SECTOR_BYTES));
      if (!endsWithFiller) {
        offsets.add(fileSize - fileSize % SECTOR_BYTES);
      }
      return offsets;
    }
  }

  private static boolean hasHeaderOf(byte[] frame, byte[] bytes, int offset) {
    return Arrays.equals(frame, 0, HEADER_BYTES, bytes, offset, offset + HEADER_BYTES);
  }

  private static boolean isBlank(byte[] bytes, int offset) {
    int end = Math.min(bytes.length, offset + SECTOR_BYTES);
    return (bytes[offset] == 0 || bytes[offset] == -1)
        && Arrays.equals(bytes, offset, end - 1, bytes, offset + 1, end);
  }

  /** Returns {@code byteCount} bytes of filled sectors. */
  static ByteBuffer createSectors(int byteCount) {
    ByteBuffer sectors = ByteBuffer.allocate(byteCount);
    while (sectors.hasRemaining()) {
      sectors.put(FILLER, 0, Math.min(SECTOR_BYTES, sectors.remaining()));
    }
    return sectors.clear();
  }

  /**
   * Gives {@code file} the {@code size}, and durably fills it unless it has that size and {@code
   * isComplete}. The last sector always gets a filler. No frame may be live.
   */
  static void prepareFile(DiskFile file, long size, boolean isComplete) {
    long lastOffset = size - SECTOR_BYTES;
    boolean needsFilling = !isComplete || file.getSize() < size;
    file.truncate(size);
    if (needsFilling) {
      // The marker covers a crash during the filling.
      file.preallocate(size);
      file.write(lastOffset, ByteBuffer.wrap(UNFILLED_MARKER));
      file.force();
      for (long start = 0; start < lastOffset; start += SCAN_BUFFER_BYTES) {
        file.write(start, createSectors((int) Math.min(SCAN_BUFFER_BYTES, lastOffset - start)));
      }
      file.force();
    }
    file.write(lastOffset, ByteBuffer.wrap(FILLER));
    file.force();
  }
}
