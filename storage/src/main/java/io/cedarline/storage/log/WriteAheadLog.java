package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.storage.disk.Checksums;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One preallocated file, used as a ring of frames. A frame holds one batch and has its own fsync,
 * so a frame on disk proves that all earlier ones were durable. The log thread owns an instance.
 *
 * <pre>
 * header: format version (1 byte), incarnation (16), sequence number (8), body length (4), CRC32C
 * body:   list of records, CRC32C
 * </pre>
 *
 * Frames are padded to whole sectors, so that a torn write cannot damage an earlier frame. Stale
 * frames have another incarnation or an old sequence number. No document can imitate a header,
 * because the incarnation is random.
 *
 * <p>A file that has been opened always holds a frame, if only a stale one without records. That
 * distinguishes it from an erased file.
 */
final class WriteAheadLog implements AutoCloseable {
  static final int SECTOR_BYTES = 512;

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 16 + 8 + 4 + Checksums.CHECKSUM_BYTES;
  private static final int SCAN_BUFFER_BYTES = 256 * SECTOR_BYTES;

  /**
   * The result of a replay.
   *
   * @param damaged whether the frame after {@code lastSequence} is unreadable although a later
   *     frame shows that it was durable
   * @param unreadableOffsets the offsets of the sectors whose reads failed
   * @param interrupted whether one of those sectors may hold the frame after {@code lastSequence}
   */
  record Replay(
      long lastSequence, boolean damaged, List<Long> unreadableOffsets, boolean interrupted) {}

  private record Body(long offset, int length) {}

  /** Positions grow without bound; the offset in the file is the position modulo its size. */
  private record Frame(long sequence, long position) {}

  private final DiskFile file;
  private final long capacity;
  private final UUID incarnationId;
  private final Queue<Frame> liveFrames = new ArrayDeque<>();
  private long nextPosition;

  private WriteAheadLog(DiskFile file, long capacity, UUID incarnationId) {
    this.file = file;
    this.capacity = capacity;
    this.incarnationId = incarnationId;
  }

  /** Opens the file for writing from its start. A manifest of the incarnation must be durable. */
  static WriteAheadLog open(LogDirectory directory, long capacity, UUID incarnationId) {
    Disk disk = directory.disk();
    Path path = directory.getWalPath();
    try (DiskFile file = disk.exists(path) ? disk.open(path) : disk.create(path)) {
      file.truncate(capacity);
      file.preallocate(capacity);
      file.write(capacity - SECTOR_BYTES, encodeStaleFrame());
      file.force();
    }
    disk.syncDirectory(directory.path());
    return new WriteAheadLog(disk.open(path), capacity, incarnationId);
  }

  /** Returns whether the file holds a valid frame header of any incarnation. */
  static boolean hasFrame(LogDirectory directory) {
    try (DiskFile file = directory.disk().open(directory.getWalPath())) {
      SectorReader reader = new SectorReader(file);
      return LongStream.range(0, file.getSize() / SECTOR_BYTES)
          .mapToObj(sector -> reader.readBytes(sector * SECTOR_BYTES, HEADER_BYTES))
          .anyMatch(header -> Checksums.isValid(header, 0, HEADER_BYTES));
    }
  }

  /** Passes the records of the batches after {@code manifest} to {@code consumer}, in order. */
  static Replay replay(LogDirectory directory, Manifest manifest, Consumer<LogRecord> consumer) {
    long sequence = manifest.sequence();
    if (!directory.disk().exists(directory.getWalPath())) {
      return new Replay(sequence, false, List.of(), false);
    }
    try (DiskFile file = directory.disk().open(directory.getWalPath())) {
      SectorReader reader = new SectorReader(file);
      NavigableMap<Long, Body> bodies =
          findBodies(reader, file.getSize(), manifest.incarnation().id());
      for (Body body = bodies.get(sequence + 1); body != null; body = bodies.get(sequence + 1)) {
        if (body.offset() + body.length() > file.getSize()) {
          break;
        }
        byte[] bytes = reader.readBytes(body.offset(), body.length());
        if (!Checksums.isValid(bytes, 0, bytes.length)) {
          break;
        }
        new BinaryReader(bytes).readList(LogRecord::read).forEach(consumer);
        sequence++;
      }
      return new Replay(
          sequence,
          bodies.higherKey(sequence + 1) != null,
          reader.listUnreadableOffsets(),
          mayHaveUnreadableSuccessor(reader, bodies, sequence));
    }
  }

  /** A frame starts in the sector after its predecessor or, like the first frame, at offset 0. */
  private static boolean mayHaveUnreadableSuccessor(
      SectorReader reader, NavigableMap<Long, Body> bodies, long sequence) {
    Body next = bodies.get(sequence + 1);
    if (next != null) {
      return reader.hasUnreadableSector(next.offset(), next.length());
    }
    if (reader.hasUnreadableSector(0, HEADER_BYTES)) {
      return true;
    }
    Body last = bodies.get(sequence);
    if (last == null) {
      return !bodies.isEmpty() && !reader.listUnreadableOffsets().isEmpty();
    }
    long nextOffset = Math.ceilDiv(last.offset() + last.length(), SECTOR_BYTES) * SECTOR_BYTES;
    return reader.hasUnreadableSector(nextOffset, HEADER_BYTES);
  }

  /**
   * Overwrites the sectors at {@code offsets}, so that the device remaps them. It writes whole
   * aligned blocks, because the kernel reads a page before a partial write. No frame may be live.
   */
  static void overwriteSectors(LogDirectory directory, List<Long> offsets) {
    try (DiskFile file = directory.disk().open(directory.getWalPath())) {
      for (long start :
          offsets.stream().map(offset -> offset - offset % SCAN_BUFFER_BYTES).distinct().toList()) {
        int byteCount = (int) Math.min(SCAN_BUFFER_BYTES, file.getSize() - start);
        file.write(start, ByteBuffer.wrap(Arrays.copyOf(encodeStaleFrame().array(), byteCount)));
      }
      file.force();
    }
  }

  /** Examines every sector, so that it also finds the frames behind a damaged one. */
  private static NavigableMap<Long, Body> findBodies(
      SectorReader reader, long size, UUID incarnationId) {
    NavigableMap<Long, Body> bodies = new TreeMap<>();
    for (long start = 0; start < size; start += SCAN_BUFFER_BYTES) {
      byte[] bytes = reader.readBytes(start, (int) Math.min(SCAN_BUFFER_BYTES, size - start));
      for (int offset = 0; offset + HEADER_BYTES <= bytes.length; offset += SECTOR_BYTES) {
        BinaryReader header = new BinaryReader(bytes, offset, HEADER_BYTES);
        int version = header.readByte();
        if (header.readUuid().equals(incarnationId)
            && Checksums.isValid(bytes, offset, HEADER_BYTES)) {
          UnsupportedVersionException.checkVersion(
              "the write-ahead log", version, 1, FORMAT_VERSION);
          bodies.put(header.readLong(), new Body(start + offset + HEADER_BYTES, header.readInt()));
        }
      }
    }
    return bodies;
  }

  /**
   * Writes and syncs one batch, unless that would overwrite a frame after {@code
   * checkpointSequence}. Returns whether it did.
   */
  boolean tryAppend(long sequence, List<LogRecord> records, long checkpointSequence) {
    while (!liveFrames.isEmpty() && liveFrames.element().sequence() <= checkpointSequence) {
      liveFrames.remove();
    }
    ByteBuffer frame = encodeFrame(incarnationId, sequence, records);
    int length = frame.remaining();
    long bytesToEnd = capacity - nextPosition % capacity;
    long position = length <= bytesToEnd ? nextPosition : nextPosition + bytesToEnd;
    long oldestPosition = liveFrames.isEmpty() ? position : liveFrames.element().position();
    if (position + length - oldestPosition > capacity) {
      return false;
    }
    file.write(position % capacity, frame);
    file.force();
    liveFrames.add(new Frame(sequence, position));
    nextPosition = position + length;
    return true;
  }

  private static ByteBuffer encodeStaleFrame() {
    return encodeFrame(new UUID(0, 0), 0, List.of());
  }

  private static ByteBuffer encodeFrame(
      UUID incarnationId, long sequence, List<LogRecord> records) {
    long estimate = records.stream().mapToLong(LogRecord::estimateByteCount).sum();
    BinaryWriter bodyOutput = new BinaryWriter(Math.toIntExact(estimate));
    ByteBuffer body = Checksums.appendChecksum(bodyOutput.writeList(records, LogRecord::write));
    BinaryWriter header = new BinaryWriter(HEADER_BYTES).writeByte(FORMAT_VERSION);
    header.writeUuid(incarnationId).writeLong(sequence).writeInt(body.remaining());
    int sectorCount = Math.ceilDiv(HEADER_BYTES + body.remaining(), SECTOR_BYTES);
    return ByteBuffer.allocate(sectorCount * SECTOR_BYTES)
        .put(Checksums.appendChecksum(header))
        .put(body)
        .clear();
  }

  @Override
  public void close() {
    file.close();
  }
}
