package io.cedarline.replication;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.ShardId;

/** A command of {@link ListStateMachine}. */
sealed interface ListCommand {
  Codec<ListCommand> CODEC = new Codec<>(ListCommand::write, ListCommand::read);

  /** Appends {@code value} to the list of {@code hash}. */
  record Append(long hash, long value) implements ListCommand {}

  record Split(ShardId parent) implements ListCommand {}

  /** Flushes the state, and allows the log to be trimmed up to this entry. */
  record Trim() implements ListCommand {}

  private static ListCommand read(BinaryReader input) {
    return switch (input.readByte()) {
      case 0 -> new Append(input.readLong(), input.readLong());
      case 1 -> new Split(ShardId.read(input));
      default -> new Trim();
    };
  }

  private void write(BinaryWriter output) {
    switch (this) {
      case Append append -> output.writeByte(0).writeLong(append.hash()).writeLong(append.value());
      case Split split -> split.parent().write(output.writeByte(1));
      case Trim _ -> output.writeByte(2);
    }
  }
}
