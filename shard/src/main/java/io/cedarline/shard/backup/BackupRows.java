package io.cedarline.shard.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.text.Utf8;
import io.cedarline.shard.Document;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.ScanPage.Row;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.storage.disk.Checksums;
import io.cedarline.storage.document.StoreKey;
import io.cedarline.storage.document.Table;
import java.util.List;
import java.util.UUID;

/**
 * The rows of one page, as a backup stores them.
 *
 * <p>Layout: the format version (1 byte), the row count, a {@link TableKey} and a {@link
 * StoredValue} per row, and a CRC32C of all that. Backups outlive builds: a change of either
 * encoding, or of the suffix of a key, needs a new version.
 */
public final class BackupRows {
  /** For rows between nodes, without the version and the checksum. */
  public static final Codec<List<Row>> CODEC =
      new Codec<>(BackupRows::writeRow, BackupRows::readRow).toListCodec();

  /** A page ends with the first step of a scan that reaches one of these. */
  static final int TARGET_ROW_COUNT = 2048;

  static final int TARGET_BYTE_COUNT = 512 << 10;

  /** No exported page is larger: its last step reads about 1 MiB and one more row. */
  public static final int MAX_BYTE_COUNT = 16 << 20;

  private static final int FORMAT_VERSION = 3;

  /** The version of a page without external versions, which feature level 3 and earlier read. */
  private static final int PREVIOUS_FORMAT_VERSION = 2;

  private BackupRows() {}

  private static void writeRow(Row row, BinaryWriter output) {
    row.key().write(output);
    row.value().write(output);
  }

  private static Row readRow(BinaryReader input) {
    return new Row(TableKey.read(input), StoredValue.read(input));
  }

  public static byte[] encode(List<Row> rows) {
    boolean hasExternalVersion =
        rows.stream()
            .anyMatch(row -> row.value().externalVersion() != StoredValue.NO_EXTERNAL_VERSION);
    BinaryWriter output =
        new BinaryWriter().writeByte(hasExternalVersion ? FORMAT_VERSION : PREVIOUS_FORMAT_VERSION);
    CODEC.encoder().accept(rows, output);
    Checksums.appendChecksum(output);
    return output.toByteArray();
  }

  /**
   * Returns the rows with keys of the index {@code indexUuid}, or throws {@link
   * CorruptDataException}. It parses every document, so it belongs on a worker thread.
   */
  public static List<Row> decode(byte[] bytes, UUID indexUuid) {
    BinaryReader input = Checksums.verify(bytes, 0, bytes.length, "page");
    input.readVersion("page", 1, FORMAT_VERSION);
    List<Row> rows =
        CODEC.decoder().apply(input).stream().map(row -> moveRow(row, indexUuid)).toList();
    input.expectEnd();
    rows.forEach(BackupRows::validateRow);
    return rows;
  }

  private static Row moveRow(Row row, UUID indexUuid) {
    StoreKey key = row.key().key();
    return new Row(
        new TableKey(row.key().table(), new StoreKey(indexUuid, key.hash(), key.suffix())),
        row.value());
  }

  /** A row that the indexer cannot read would stop every replica of its shard. */
  private static void validateRow(Row row) {
    TableKey key = row.key();
    boolean isOutcome = row.value() instanceof StoredValue.Outcome;
    TableKey documentKey = isOutcome ? key.toDocumentKey() : key;
    boolean isValid =
        key.table() == (isOutcome ? Table.OUTCOMES : Table.DOCUMENTS)
            && (!isOutcome || documentKey.toOutcomeKey(key.toIdempotencyKey()).equals(key))
            && documentKey.equals(
                TableKey.ofDocument(key.key().indexUuid(), documentKey.getDocumentId()));
    if (!isValid) {
      throw new CorruptDataException("key [" + key.key() + "] does not match its value");
    }
    if (row.value() instanceof StoredValue.Live(Document document, _)) {
      validateSource(document.source(), "document [" + key.getDocumentId() + "]");
    }
  }

  static void validateSource(byte[] source, String subject) {
    Utf8.validate(source, ErrorType.ILLEGAL_ARGUMENT, subject);
    Json.parseObject(source, ErrorType.ILLEGAL_ARGUMENT, subject);
  }

  /** Returns about the encoded size of {@code row}. */
  public static int estimateByteCount(Row row) {
    byte[] payload =
        switch (row.value()) {
          case StoredValue.Live live -> live.document().source();
          case StoredValue.Outcome stored
              when stored.outcome() instanceof WriteOutcome.Saved saved ->
              saved.source();
          case StoredValue.Outcome stored when stored.outcome() instanceof WriteOutcome.Noop noop ->
              noop.source();
          case StoredValue.Outcome stored
              when stored.outcome() instanceof WriteOutcome.Failed failed ->
              failed.reason().getBytes(UTF_8);
          default -> null;
        };
    return 64 + row.key().key().suffix().length + (payload == null ? 0 : payload.length);
  }
}
