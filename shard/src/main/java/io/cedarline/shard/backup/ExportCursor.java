package io.cedarline.shard.backup;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.shard.store.TableKey;
import org.jspecify.annotations.Nullable;

/**
 * The part of an export that is left.
 *
 * @param remainder an index and the hashes that are not completely exported
 * @param outcomeScan the outcomes that belong to the last page of documents, or null
 */
public record ExportCursor(ShardId remainder, @Nullable OutcomeScan outcomeScan) {
  public static final Codec<ExportCursor> CODEC =
      new Codec<>(ExportCursor::write, ExportCursor::read);

  /**
   * The documents below {@code endHash} were read when the next sequence number was {@code
   * nextSequence}. Their outcomes are exported up to and including {@code lastKey}.
   */
  public record OutcomeScan(long endHash, long nextSequence, @Nullable TableKey lastKey) {
    private static OutcomeScan read(BinaryReader input) {
      return new OutcomeScan(
          input.readVarLong(), input.readVarLong(), input.readNullable(TableKey::read));
    }

    private void write(BinaryWriter output) {
      output
          .writeVarLong(endHash)
          .writeVarLong(nextSequence)
          .writeNullable(lastKey, TableKey::write);
    }
  }

  static ExportCursor read(BinaryReader input) {
    ShardId remainder = ShardId.read(input);
    OutcomeScan scan = input.readNullable(OutcomeScan::read);
    if (scan != null && !remainder.range().contains(scan.endHash - 1)) {
      throw new CorruptDataException("endHash " + scan.endHash + " is outside " + remainder);
    }
    return new ExportCursor(remainder, scan);
  }

  void write(BinaryWriter output) {
    remainder.write(output);
    output.writeNullable(outcomeScan, OutcomeScan::write);
  }

  /** Returns the cursor that continues at {@code hash}, or null if nothing is left. */
  @Nullable ExportCursor advanceTo(long hash, @Nullable OutcomeScan scan) {
    long end = remainder.range().end();
    return hash == end
        ? null
        : new ExportCursor(new ShardId(remainder.indexUuid(), new HashRange(hash, end)), scan);
  }
}
