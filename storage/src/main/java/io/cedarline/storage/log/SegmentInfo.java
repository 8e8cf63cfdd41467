package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;

/**
 * The synced part of a segment file. Layout: the components in order, as varints.
 *
 * @param lastIndex {@code firstIndex - 1} while there is no file
 * @param blockIndexOffset where the block index starts; it ends at {@code fileBytes}
 */
record SegmentInfo(
    long id, long firstIndex, long lastIndex, long blockIndexOffset, long fileBytes) {
  static SegmentInfo createEmpty(long id, long firstIndex) {
    return new SegmentInfo(id, firstIndex, firstIndex - 1, 0, 0);
  }

  static SegmentInfo read(BinaryReader input) {
    SegmentInfo info =
        new SegmentInfo(
            input.readVarLong(),
            input.readVarLong(),
            input.readVarLong(),
            input.readVarLong(),
            input.readVarLong());
    if (info.firstIndex < 1
        || info.lastIndex < info.firstIndex - 1
        || info.blockIndexOffset < 0
        || info.fileBytes < info.blockIndexOffset) {
      throw new CorruptDataException("invalid " + info);
    }
    return info;
  }

  void write(BinaryWriter output) {
    output.writeVarLong(id).writeVarLong(firstIndex).writeVarLong(lastIndex);
    output.writeVarLong(blockIndexOffset).writeVarLong(fileBytes);
  }

  SegmentInfo withId(long newId) {
    return new SegmentInfo(newId, firstIndex, lastIndex, blockIndexOffset, fileBytes);
  }
}
