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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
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
 * <p>A file that has been opened always holds a frame, and {@link WalFiller} leaves no blank sector
 * in it. That distinguishes an erased file, and erased frames, from the end of the log.
 */
final class WriteAheadLog implements AutoCloseable {
  static final int SECTOR_BYTES = 512;

  private static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 1 + 16 + 8 + 4 + Checksums.CHECKSUM_BYTES;
  static final int SCAN_BUFFER_BYTES = 256 * SECTOR_BYTES;

  /**
   * Ends a frame's padding, so that its last sector is not blank. Up to release 0.4.0, which did
   * not fill the file, the padding is all zeros.
   */
  private static final byte PADDING_MARK = 1;

  /** One frame in {@link #SECTOR_BYTES} has no padding. */
  private static final int MAX_EXAMINED_PADDING_COUNT = 16;

  /**
   * The result of a replay.
   *
   * @param damaged whether the frame after {@code lastSequence} is unreadable although a later
   *     frame shows that it was durable
   * @param unreadableOffsets the offsets of the sectors whose reads failed
   * @param interrupted whether one of those sectors may hold the frame after {@code lastSequence}
   * @param erased whether a sector that may hold that frame was cut off, or overwritten with zeros
   *     or ones
   * @param filled whether the file has no blank or unreadable sector
   */
  record Replay(
      long lastSequence,
      boolean damaged,
      List<Long> unreadableOffsets,
      boolean interrupted,
      boolean erased,
      boolean filled) {}

  private record Body(long offset, int length) {
    long getPaddedEnd() {
      return Math.ceilDiv(offset + length, SECTOR_BYTES) * SECTOR_BYTES;
    }
  }

  /** Positions grow without bound; the offset in the file is the position modulo its size. */
  private record Frame(long sequence, long position, int length) {}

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
  static WriteAheadLog open(
      LogDirectory directory, long capacity, UUID incarnationId, boolean isFilled) {
    Disk disk = directory.disk();
    Path path = directory.getWalPath();
    try (DiskFile file = disk.exists(path) ? disk.open(path) : disk.create(path)) {
      WalFiller.prepareFile(file, capacity, isFilled);
    }
    disk.syncDirectory(directory.path());
    // The last sector keeps its filler.
    return new WriteAheadLog(disk.open(path), capacity - SECTOR_BYTES, incarnationId);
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
      return new Replay(sequence, false, List.of(), false, false, false);
    }
    try (DiskFile file = directory.disk().open(directory.getWalPath())) {
      SectorReader reader = new SectorReader(file);
      WalFiller.Scan scan = new WalFiller.Scan();
      NavigableMap<Long, Body> bodies =
          findBodies(reader, file.getSize(), manifest.incarnation().id(), scan);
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
      boolean wasFilled =
          scan.wasFilled()
              || bodies.values().stream()
                  .limit(MAX_EXAMINED_PADDING_COUNT)
                  .anyMatch(body -> hasPaddingMark(reader, body, file.getSize()));
      NavigableSet<Long> unreadableOffsets = new TreeSet<>(reader.listUnreadableOffsets());
      if (excludesWrappedSuccessor(bodies, sequence, file.getSize())) {
        unreadableOffsets.remove(0L);
      }
      return new Replay(
          sequence,
          bodies.higherKey(sequence + 1) != null,
          reader.listUnreadableOffsets(),
          mayHoldSuccessor(unreadableOffsets, bodies, sequence),
          wasFilled && mayHoldSuccessor(scan.listMissingOffsets(file.getSize()), bodies, sequence),
          scan.isComplete());
    }
  }

  private static boolean hasPaddingMark(SectorReader reader, Body body, long fileSize) {
    return body.getPaddedEnd() > body.offset() + body.length()
        && body.getPaddedEnd() <= fileSize
        && reader.readBytes(body.getPaddedEnd() - 1, 1)[0] == PADDING_MARK;
  }

  /**
   * Returns whether no frame after {@code sequence} was completed at offset 0. It would have been
   * longer than the rest of the ring, and have overwritten every header within that length.
   */
  private static boolean excludesWrappedSuccessor(
      NavigableMap<Long, Body> bodies, long sequence, long fileSize) {
    Body last = bodies.get(sequence);
    return last != null
        && bodies.higherKey(sequence) == null
        && bodies.values().stream()
            .anyMatch(body -> body.offset() < fileSize - SECTOR_BYTES - last.getPaddedEnd());
  }

  /**
   * Returns whether one of the sectors at {@code offsets} may hold the frame after {@code
   * sequence}. A frame starts in the sector after its predecessor or, like the first frame, at
   * offset 0.
   */
  private static boolean mayHoldSuccessor(
      NavigableSet<Long> offsets, NavigableMap<Long, Body> bodies, long sequence) {
    Body next = bodies.get(sequence + 1);
    if (next != null) {
      return !offsets.subSet(next.offset() - HEADER_BYTES, next.offset() + next.length()).isEmpty();
    }
    if (offsets.contains(0L)) {
      return true;
    }
    Body last = bodies.get(sequence);
    if (last == null) {
      return !bodies.isEmpty() && !offsets.isEmpty();
    }
    return offsets.contains(last.getPaddedEnd());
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
        file.write(start, WalFiller.createSectors(byteCount));
      }
      file.force();
    }
  }

  /** Examines every sector, so that it also finds the frames behind a damaged one. */
  private static NavigableMap<Long, Body> findBodies(
      SectorReader reader, long size, UUID incarnationId, WalFiller.Scan scan) {
    NavigableMap<Long, Body> bodies = new TreeMap<>();
    for (long start = 0; start < size; start += SCAN_BUFFER_BYTES) {
      byte[] bytes = reader.readBytes(start, (int) Math.min(SCAN_BUFFER_BYTES, size - start));
      for (int offset = 0; offset + HEADER_BYTES <= bytes.length; offset += SECTOR_BYTES) {
        scan.addSector(start + offset, bytes, offset);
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
    retireFrames(checkpointSequence);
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
    liveFrames.add(new Frame(sequence, position, length));
    nextPosition = position + length;
    return true;
  }

  private void retireFrames(long checkpointSequence) {
    while (!liveFrames.isEmpty() && liveFrames.element().sequence() <= checkpointSequence) {
      liveFrames.remove();
    }
  }

  /**
   * Durably fills the {@link #SCAN_BUFFER_BYTES} at {@code start}, except for the frames after
   * {@code checkpointSequence}.
   */
  void eraseStaleFrames(long start, long checkpointSequence) {
    retireFrames(checkpointSequence);
    long end = Math.min(start + SCAN_BUFFER_BYTES, capacity);
    NavigableMap<Long, Long> liveEndsByOffset = new TreeMap<>(Map.of(end, end));
    for (Frame frame : liveFrames) {
      long offset = frame.position() % capacity;
      if (offset < end && offset + frame.length() > start) {
        liveEndsByOffset.put(offset, offset + frame.length());
      }
    }
    long staleOffset = start;
    for (Map.Entry<Long, Long> live : liveEndsByOffset.entrySet()) {
      if (live.getKey() > staleOffset) {
        file.write(staleOffset, WalFiller.createSectors((int) (live.getKey() - staleOffset)));
      }
      staleOffset = live.getValue();
    }
    file.force();
  }

  /** Returns one sector with a frame that belongs to no incarnation. */
  static byte[] encodeStaleFrame(long sequence) {
    return encodeFrame(new UUID(0, 0), sequence, List.of()).array();
  }

  private static ByteBuffer encodeFrame(
      UUID incarnationId, long sequence, List<LogRecord> records) {
    long estimate = records.stream().mapToLong(LogRecord::estimateByteCount).sum();
    BinaryWriter bodyOutput = new BinaryWriter(Math.toIntExact(estimate));
    ByteBuffer body = Checksums.appendChecksum(bodyOutput.writeList(records, LogRecord::write));
    BinaryWriter header = new BinaryWriter(HEADER_BYTES).writeByte(FORMAT_VERSION);
    header.writeUuid(incarnationId).writeLong(sequence).writeInt(body.remaining());
    int sectorCount = Math.ceilDiv(HEADER_BYTES + body.remaining(), SECTOR_BYTES);
    ByteBuffer frame =
        ByteBuffer.allocate(sectorCount * SECTOR_BYTES)
            .put(Checksums.appendChecksum(header))
            .put(body);
    if (frame.hasRemaining()) {
      frame.put(frame.limit() - 1, PADDING_MARK);
    }
    return frame.clear();
  }

  @Override
  public void close() {
    file.close();
  }
}
