package io.cedarline.queue.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.UnsupportedVersionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The layout of {@code events.index}, big-endian. The file is derived from the log, and is rebuilt
 * if its header is missing or damaged. Entries need no checksum, because readers verify the frame
 * that an entry points to.
 *
 * <pre>
 * File   = Header, Entry*
 * Header = magic "CQIX", version (int32), checkpoint position (int64),
 *          checkpoint entry count (int64), synced length (int64), CRC-32C (int32)
 * Entry  = first offset (int64), frame position (int64); one per events record
 * </pre>
 */
final class IndexFile {
  static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** Marks a log with tokens, which a build that reads only version 1 would report as damaged. */
  private static final int TOKEN_FORMAT_VERSION = 2;

  private static final int MAGIC = 0x43514958;
  private static final int FIELD_BYTES = 4 * Long.BYTES;
  static final int HEADER_BYTES = FIELD_BYTES + Integer.BYTES;

  /**
   * Where recovery starts.
   *
   * @param position the log position of a commit that lists every cursor, or of the first frame
   * @param entryCount the number of durable index entries for the frames before it
   */
  record Checkpoint(long position, long entryCount) {
    static final Checkpoint INITIAL = new Checkpoint(RecordFile.FIRST_FRAME_POSITION, 0);
  }

  /**
   * Written after each fsync of the log, and not synced itself, so it may be old but never early.
   *
   * @param syncedLength damage below this log position is corruption rather than a torn append
   */
  record Header(Checkpoint checkpoint, long syncedLength) {}

  private IndexFile() {}

  static Optional<Header> readHeader(DataFile file) throws IOException {
    if (file.getSize() < HEADER_BYTES) {
      return Optional.empty();
    }
    byte[] fields = file.read(0, FIELD_BYTES);
    int checksum = ByteBuffer.wrap(file.read(FIELD_BYTES, Integer.BYTES)).getInt();
    BinaryReader input = new BinaryReader(fields);
    if (checksum != RecordFile.computeChecksum(0, fields) || input.readInt() != MAGIC) {
      return Optional.empty();
    }
    UnsupportedVersionException.checkVersion(
        "[" + file + "]", input.readInt(), 1, TOKEN_FORMAT_VERSION);
    Checkpoint checkpoint = new Checkpoint(input.readLong(), input.readLong());
    boolean complete = file.getSize() >= getEntryPosition(checkpoint.entryCount());
    return Optional.of(new Header(complete ? checkpoint : Checkpoint.INITIAL, input.readLong()));
  }

  static void writeHeader(DataFile file, Header header, boolean hasTokens) throws IOException {
    BinaryWriter output =
        new BinaryWriter(HEADER_BYTES)
            .writeInt(MAGIC)
            .writeInt(hasTokens ? TOKEN_FORMAT_VERSION : RecordFile.FORMAT_VERSION);
    output.writeLong(header.checkpoint().position()).writeLong(header.checkpoint().entryCount());
    output.writeLong(header.syncedLength());
    output.writeInt(RecordFile.computeChecksum(0, output.toByteArray()));
    file.write(0, output.toByteBuffer());
  }

  static void encodeEntry(long firstOffset, long framePosition, BinaryWriter output) {
    output.writeLong(firstOffset).writeLong(framePosition);
  }

  /** Writes encoded entries from {@code firstEntryIndex}, and returns the index after the last. */
  static long writeEntries(DataFile file, long firstEntryIndex, BinaryWriter entries)
      throws IOException {
    file.write(getEntryPosition(firstEntryIndex), entries.toByteBuffer());
    return firstEntryIndex + entries.size() / ENTRY_BYTES;
  }

  /** Returns the position of the last frame whose first offset is at most {@code offset}. */
  static long findFramePosition(DataFile file, long entryCount, long offset) throws IOException {
    long position = RecordFile.FIRST_FRAME_POSITION;
    long low = 0;
    long high = entryCount - 1;
    while (low <= high) {
      long middle = (low + high) >>> 1;
      ByteBuffer entry = ByteBuffer.wrap(file.read(getEntryPosition(middle), ENTRY_BYTES));
      if (entry.getLong() <= offset) {
        position = entry.getLong();
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return position;
  }

  private static long getEntryPosition(long entryIndex) {
    return HEADER_BYTES + entryIndex * ENTRY_BYTES;
  }
}
