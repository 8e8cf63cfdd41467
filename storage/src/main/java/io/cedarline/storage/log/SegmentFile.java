package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.raft.LogEntry;
import io.cedarline.storage.disk.Checksums;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * A file of consecutive entries that only grows. Each append adds blocks, then an index of all
 * blocks so far. A {@link SegmentInfo} says which block index is the current one; bytes after it
 * are ignored.
 *
 * <pre>
 * block:       format version (1 byte), list of entries, CRC32C
 * block index: format version (1 byte), list of (entry count, offset, length), CRC32C
 * </pre>
 */
record SegmentFile(Disk disk, Path path) {
  private static final int FORMAT_VERSION = 1;

  /** A longer burst of writeback would delay the fsync of the write-ahead log. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  record Block(int entryCount, long offset, int length) {
    static Block read(BinaryReader input) {
      return new Block(input.readVarInt(), input.readVarLong(), input.readVarInt());
    }

    void write(BinaryWriter output) {
      output.writeVarLong(entryCount).writeVarLong(offset).writeVarLong(length);
    }
  }

  /** All that a writer must know to append to the file without reading it. */
  record Content(SegmentInfo info, List<Block> blocks) {}

  static SegmentFile locate(Disk disk, Path directory, long segmentId) {
    return new SegmentFile(
        disk, directory.resolve(HexFormat.of().toHexDigits(segmentId) + ".segment"));
  }

  /**
   * Appends and syncs {@code entries}. After a failure it can be repeated with the same content.
   */
  Content append(Content content, List<LogEntry> entries, int blockBytes) {
    SegmentInfo info = content.info();
    List<Block> blocks = new ArrayList<>(content.blocks());
    long offset = info.fileBytes();
    try (DiskFile file = offset == 0 ? disk.create(path) : disk.open(path)) {
      long syncedOffset = offset;
      int start = 0;
      while (start < entries.size()) {
        if (offset - syncedOffset >= MAX_UNSYNCED_BYTES) {
          file.force();
          syncedOffset = offset;
        }
        int end = start;
        int byteCount = 0;
        while (end < entries.size() && byteCount < blockBytes) {
          byteCount += entries.get(end++).estimateByteCount();
        }
        BinaryWriter block = new BinaryWriter(byteCount + 16).writeByte(FORMAT_VERSION);
        block.writeList(entries.subList(start, end), LogEntry::write);
        int length = writePart(file, offset, block);
        blocks.add(new Block(end - start, offset, length));
        offset += length;
        start = end;
      }
      BinaryWriter blockIndex = new BinaryWriter().writeByte(FORMAT_VERSION);
      long fileBytes = offset + writePart(file, offset, blockIndex.writeList(blocks, Block::write));
      file.force();
      long lastIndex = info.lastIndex() + entries.size();
      return new Content(
          new SegmentInfo(info.id(), info.firstIndex(), lastIndex, offset, fileBytes), blocks);
    }
  }

  private static int writePart(DiskFile file, long offset, BinaryWriter part) {
    ByteBuffer bytes = Checksums.appendChecksum(part);
    file.write(offset, bytes);
    return part.size();
  }

  /** Gives {@code collector} its next entries, up to {@code toIndex}, which the file must hold. */
  void read(SegmentInfo info, long toIndex, EntryCollector collector) {
    visitBlocks(
        info,
        collector.getNextIndex(),
        (file, block, _) -> {
          readBlock(file, block, toIndex, collector);
          return collector.acceptsUpTo(toIndex);
        });
  }

  /**
   * Returns the size of the entries from {@code fromIndex} to {@code toIndex}, which the file must
   * hold. It reads only the blocks that the range covers in part.
   */
  long measureByteCount(SegmentInfo info, long fromIndex, long toIndex) {
    LongAdder byteCount = new LongAdder();
    visitBlocks(
        info,
        fromIndex,
        (file, block, firstIndex) -> {
          long lastIndex = firstIndex + block.entryCount() - 1;
          if (fromIndex <= firstIndex && lastIndex <= toIndex) {
            byteCount.add(block.length());
          } else {
            EntryCollector collector =
                new EntryCollector(Math.max(fromIndex, firstIndex), Long.MAX_VALUE);
            readBlock(file, block, toIndex, collector);
            collector.getEntries().forEach(entry -> byteCount.add(entry.estimateByteCount()));
          }
          return lastIndex < toIndex;
        });
    return byteCount.sum();
  }

  private interface BlockVisitor {
    /**
     * Returns whether to continue after {@code block}, which starts at entry {@code firstIndex}.
     */
    boolean visitBlock(DiskFile file, Block block, long firstIndex);
  }

  /** Starts at the block that holds {@code fromIndex}. */
  private void visitBlocks(SegmentInfo info, long fromIndex, BlockVisitor visitor) {
    try (DiskFile file = disk.open(path)) {
      long blockIndexBytes = info.fileBytes() - info.blockIndexOffset();
      long firstIndex = info.firstIndex();
      for (Block block :
          readPart(file, info.blockIndexOffset(), blockIndexBytes).readList(Block::read)) {
        if (firstIndex + block.entryCount() > fromIndex
            && !visitor.visitBlock(file, block, firstIndex)) {
          return;
        }
        firstIndex += block.entryCount();
      }
      throw new CorruptDataException(
          "[" + path + "] lacks index " + Math.max(fromIndex, firstIndex));
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        throw new CorruptDataException("[" + path + "] is missing", e);
      }
      throw e;
    }
  }

  private void readBlock(DiskFile file, Block block, long toIndex, EntryCollector collector) {
    BinaryReader input = readPart(file, block.offset(), block.length());
    for (int count = input.readLength(); count > 0 && collector.acceptsUpTo(toIndex); count--) {
      LogEntry entry = LogEntry.read(input);
      if (entry.index() == collector.getNextIndex()) {
        collector.add(entry);
      }
    }
  }

  private BinaryReader readPart(DiskFile file, long offset, long length) {
    if (offset < 0 || length < 0 || length > Math.min(file.getSize() - offset, Integer.MAX_VALUE)) {
      throw new CorruptDataException(
          "[" + path + "] does not hold " + length + " bytes at offset " + offset);
    }
    BinaryReader input = Checksums.verify(file.read(offset, (int) length), 0, (int) length, path);
    input.readVersion(path.toString(), 1, FORMAT_VERSION);
    return input;
  }

  /** Returns whether the file exists and is long enough, without reading it. */
  boolean isPresent(SegmentInfo info) {
    return info.fileBytes() == 0
        || (disk.exists(path) && disk.getFileSize(path) >= info.fileBytes());
  }
}
