package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One atomic change of a log store. Layout: a tag byte, then the components in order. */
sealed interface LogRecord {
  int PUT_TAG = 1;
  int APPEND_TAG = 2;
  int TRIM_TAG = 3;
  int FORK_TAG = 4;
  int DELETE_TAG = 5;

  /** Creates or replaces a group, whose segment files are already durable. */
  record Put(GroupImage image, List<SegmentInfo> segments) implements LogRecord {}

  record Append(ShardId shard, @Nullable HardState hardState, List<LogEntry> entries)
      implements LogRecord {}

  record Trim(ShardId shard, long newFirstIndex) implements LogRecord {}

  record Fork(ShardId parent, long splitIndex, HardState childHardState) implements LogRecord {}

  record Delete(ShardId shard) implements LogRecord {}

  static LogRecord read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case PUT_TAG -> new Put(GroupImage.read(input), input.readList(SegmentInfo::read));
      case APPEND_TAG ->
          new Append(
              ShardId.read(input),
              input.readNullable(HardState::read),
              input.readList(LogEntry::read));
      case TRIM_TAG -> new Trim(ShardId.read(input), input.readVarLong());
      case FORK_TAG -> new Fork(ShardId.read(input), input.readVarLong(), HardState.read(input));
      case DELETE_TAG -> new Delete(ShardId.read(input));
      default -> throw new CorruptDataException("unknown log record tag " + tag);
    };
  }

  default void write(BinaryWriter output) {
    switch (this) {
      case Put(GroupImage image, List<SegmentInfo> segments) -> {
        image.write(output.writeByte(PUT_TAG));
        output.writeList(segments, SegmentInfo::write);
      }
      case Append(ShardId shard, HardState hardState, List<LogEntry> entries) -> {
        shard.write(output.writeByte(APPEND_TAG));
        output.writeNullable(hardState, HardState::write).writeList(entries, LogEntry::write);
      }
      case Trim(ShardId shard, long newFirstIndex) -> {
        shard.write(output.writeByte(TRIM_TAG));
        output.writeVarLong(newFirstIndex);
      }
      case Fork(ShardId parent, long splitIndex, HardState childHardState) -> {
        parent.write(output.writeByte(FORK_TAG));
        childHardState.write(output.writeVarLong(splitIndex));
      }
      case Delete(ShardId shard) -> shard.write(output.writeByte(DELETE_TAG));
    }
  }

  /** Returns the approximate encoded size, for batch limits and the pace of checkpoints. */
  default long estimateByteCount() {
    long byteCount = 64;
    if (this instanceof Append append) {
      for (LogEntry entry : append.entries()) {
        byteCount += entry.estimateByteCount();
      }
    }
    return byteCount;
  }
}
