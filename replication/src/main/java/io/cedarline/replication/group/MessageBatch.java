package io.cedarline.replication.group;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import java.util.List;

/** The messages of one loop turn for one node, with the sender's usable disk space. */
public record MessageBatch(long usableDiskBytes, List<Envelope> envelopes) {
  private static final int FORMAT_VERSION = 2;

  public static final Rpc<MessageBatch, Empty> RPC =
      new Rpc<>(
          "replication/messages",
          Lane.REPLICATION,
          new Codec<>(MessageBatch::write, MessageBatch::read),
          Empty.CODEC);

  /** Reaches the handler of {@link #RPC} on a connection that carries no entries. */
  static final Rpc<MessageBatch, Empty> KEEP_ALIVE_RPC =
      new Rpc<>(RPC.name(), Lane.CONTROL, RPC.requestCodec(), Empty.CODEC);

  /** Layout: format version (1 byte), usable bytes (varint), the list of envelopes. */
  private static MessageBatch read(BinaryReader input) {
    input.expectVersion("replication message batch", FORMAT_VERSION);
    return new MessageBatch(input.readVarLong(), input.readList(Envelope::read));
  }

  private void write(BinaryWriter output) {
    output
        .writeByte(FORMAT_VERSION)
        .writeVarLong(usableDiskBytes)
        .writeList(envelopes, Envelope::write);
  }
}
