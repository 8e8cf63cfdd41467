package io.cedarline.shard.backup;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * The part of an export that is left.
 *
 * @param remainder an index and the hashes that are not completely exported
 * @param afterId within the first of those hashes, the last document id that is done, or null
 * @param outcomeScan the outcomes that belong to the last page of documents, or null
 */
public record ExportCursor(
    ShardId remainder, byte @Nullable [] afterId, @Nullable OutcomeScan outcomeScan) {
  public static final Codec<ExportCursor> CODEC =
      new Codec<>(ExportCursor::write, ExportCursor::read);

  /**
   * Describes a page of documents whose outcomes are not all exported.
   *
   * @param lastHash the highest hash that the page covers
   * @param lastId the last document id that it covers within that hash, or null for all
   * @param nextSequence the shard's next sequence number when the page was read
   * @param afterSuffix within the cursor's first hash, the last outcome that is done, or null
   */
  public record OutcomeScan(
      long lastHash, byte @Nullable [] lastId, long nextSequence, byte @Nullable [] afterSuffix) {
    private static OutcomeScan read(BinaryReader input) {
      return new OutcomeScan(
          input.readVarLong(),
          input.readNullableBytes(),
          input.readVarLong(),
          input.readNullableBytes());
    }

    private void write(BinaryWriter output) {
      output.writeVarLong(lastHash).writeNullableBytes(lastId);
      output.writeVarLong(nextSequence).writeNullableBytes(afterSuffix);
    }

    OutcomeScan withAfterSuffix(byte @Nullable [] suffix) {
      return new OutcomeScan(lastHash, lastId, nextSequence, suffix);
    }
  }

  /** Returns the cursor at the start of {@code range}, which need not be that of a shard. */
  public static ExportCursor startAt(ShardId range) {
    return new ExportCursor(range, null, null);
  }

  static ExportCursor read(BinaryReader input) {
    ShardId remainder = ShardId.read(input);
    byte[] afterId = input.readNullableBytes();
    OutcomeScan scan = input.readNullable(OutcomeScan::read);
    if (scan != null && !remainder.range().contains(scan.lastHash)) {
      throw new CorruptDataException("lastHash " + scan.lastHash + " is outside " + remainder);
    }
    return new ExportCursor(remainder, afterId, scan);
  }

  void write(BinaryWriter output) {
    remainder.write(output);
    output.writeNullableBytes(afterId).writeNullable(outcomeScan, OutcomeScan::write);
  }

  long getFirstHash() {
    return remainder.range().start();
  }

  /** Returns the cursor that continues {@code scan} at {@code hash}. */
  ExportCursor continueScan(long hash, OutcomeScan scan) {
    return new ExportCursor(narrowTo(hash), hash == getFirstHash() ? afterId : null, scan);
  }

  /** Returns the cursor after the documents of {@code scan}, or null if nothing is left. */
  @Nullable ExportCursor finishScan(OutcomeScan scan) {
    long hash = scan.lastId == null ? scan.lastHash + 1 : scan.lastHash;
    return hash == remainder.range().end()
        ? null
        : new ExportCursor(narrowTo(hash), scan.lastId, null);
  }

  private ShardId narrowTo(long firstHash) {
    return new ShardId(remainder.indexUuid(), new HashRange(firstHash, remainder.range().end()));
  }
}
