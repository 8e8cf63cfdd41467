package io.cedarline.shard.backup;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * One step of an export, and the state of the shard when it was read.
 *
 * @param rows the output of {@link BackupRows#encode}
 * @param documentCount the rows that are existing documents
 * @param next null after the last page
 * @param keyWatermark the outcome of a client key dated below this may have been forgotten
 */
public record ExportPage(
    byte[] rows,
    int documentCount,
    @Nullable ExportCursor next,
    long nextSequence,
    long keyWatermark,
    int generation,
    long definitionVersion) {
  public static final Codec<ExportPage> CODEC = new Codec<>(ExportPage::write, ExportPage::read);

  private static ExportPage read(BinaryReader input) {
    return new ExportPage(
        input.readBytes(),
        input.readVarInt(),
        input.readNullable(ExportCursor::read),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        input.readVarLong());
  }

  private void write(BinaryWriter output) {
    output.writeBytes(rows).writeVarLong(documentCount).writeNullable(next, ExportCursor::write);
    output.writeVarLong(nextSequence).writeVarLong(keyWatermark);
    output.writeVarLong(generation).writeVarLong(definitionVersion);
  }
}
