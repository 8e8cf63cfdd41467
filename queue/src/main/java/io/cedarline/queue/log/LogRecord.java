package io.cedarline.queue.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The payload of a frame. One append writes any number of {@code Events} and then a {@code Commit}.
 *
 * <pre>
 * Events = 0x01, firstOffset (varint), count (varint), {length (varint), JSON}*
 * Commit = 0x02, nextOffset (varint), count (varint), {index UUID, consumer UUID, positions}*
 *        | 0x03, the same, and then the tokens in the form of the cursors
 * </pre>
 */
sealed interface LogRecord {
  Codec<LogRecord> CODEC = new Codec<>(LogRecord::write, LogRecord::read);

  /** Events with consecutive offsets. They exist only once a commit follows them. */
  record Events(long firstOffset, List<byte[]> events) implements LogRecord {}

  /**
   * Ends an append and raises cursors. A checkpoint is a commit that lists every cursor and token
   * in full. {@code tokens} replace those of their ranges.
   */
  record Commit(
      long nextOffset, Map<FeedId, RangePositions> cursors, Map<FeedId, RangePositions> tokens)
      implements LogRecord {}

  private static LogRecord read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 1 -> new Events(input.readVarLong(), input.readList(BinaryReader::readBytes));
      case 2, 3 ->
          new Commit(input.readVarLong(), readFeeds(input), tag == 2 ? Map.of() : readFeeds(input));
      default -> throw new CorruptDataException("unknown record tag " + tag);
    };
  }

  private void write(BinaryWriter output) {
    switch (this) {
      case Events(long firstOffset, List<byte[]> events) ->
          output
              .writeByte(1)
              .writeVarLong(firstOffset)
              .writeList(events, (event, out) -> out.writeBytes(event));
      case Commit commit -> {
        output.writeByte(commit.tokens.isEmpty() ? 2 : 3).writeVarLong(commit.nextOffset);
        writeFeeds(commit.cursors, output);
        if (!commit.tokens.isEmpty()) {
          writeFeeds(commit.tokens, output);
        }
      }
    }
  }

  private static Map<FeedId, RangePositions> readFeeds(BinaryReader input) {
    Map<FeedId, RangePositions> valuesByFeed = new LinkedHashMap<>();
    for (int count = input.readLength(); count > 0; count--) {
      valuesByFeed.put(FeedId.read(input), RangePositions.read(input));
    }
    return valuesByFeed;
  }

  private static void writeFeeds(Map<FeedId, RangePositions> valuesByFeed, BinaryWriter output) {
    output.writeVarLong(valuesByFeed.size());
    valuesByFeed.forEach(
        (feed, values) -> {
          feed.write(output);
          values.write(output);
        });
  }
}
