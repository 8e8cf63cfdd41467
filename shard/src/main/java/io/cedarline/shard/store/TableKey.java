package io.cedarline.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.search.index.IndexedDocument;
import io.cedarline.shard.Document;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.storage.document.StoreKey;
import io.cedarline.storage.document.StoreReader;
import io.cedarline.storage.document.Table;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The address of a stored value. An outcome lies under its document's routing hash, so it follows
 * the document through splits and moves.
 */
public record TableKey(Table table, StoreKey key) {
  /** Every table of a shard. The position in this list is the table's code in logs and messages. */
  public static final List<Table> TABLES =
      List.of(Table.DOCUMENTS, Table.OUTCOMES, Table.GENERATED_OUTCOMES);

  public static TableKey ofDocument(UUID indexUuid, String documentId) {
    long hash = RoutingHash.compute(documentId);
    return new TableKey(Table.DOCUMENTS, new StoreKey(indexUuid, hash, documentId.getBytes(UTF_8)));
  }

  public static TableKey read(BinaryReader input) {
    int tableCode = input.readByte();
    UUID indexUuid = input.readUuid();
    long hash = input.readVarLong();
    if (tableCode >= TABLES.size() || !HashRange.ALL.contains(hash)) {
      throw new CorruptDataException("invalid key: table code " + tableCode + ", hash " + hash);
    }
    return new TableKey(TABLES.get(tableCode), new StoreKey(indexUuid, hash, input.readBytes()));
  }

  public void write(BinaryWriter output) {
    output.writeByte(TABLES.indexOf(table)).writeUuid(key.indexUuid());
    output.writeVarLong(key.hash()).writeBytes(key.suffix());
  }

  /** Returns the key of the outcome of a write to this document. */
  public TableKey toOutcomeKey(IdempotencyKey idempotencyKey) {
    BinaryWriter suffix = new BinaryWriter().writeBytes(key.suffix());
    suffix.writeString(idempotencyKey.text()).writeVarLong(idempotencyKey.occurrence());
    return new TableKey(
        idempotencyKey.generated() ? Table.GENERATED_OUTCOMES : Table.OUTCOMES,
        new StoreKey(key.indexUuid(), key.hash(), suffix.toByteArray()));
  }

  /** Returns the key of the document that an outcome's key belongs to. */
  public TableKey toDocumentKey() {
    byte[] documentId = new BinaryReader(key.suffix()).readBytes();
    return new TableKey(Table.DOCUMENTS, new StoreKey(key.indexUuid(), key.hash(), documentId));
  }

  /** Returns the idempotency key in an outcome's key. */
  public IdempotencyKey toIdempotencyKey() {
    BinaryReader suffix = new BinaryReader(key.suffix());
    byte[] _ = suffix.readBytes();
    return new IdempotencyKey(
        suffix.readString(), suffix.readVarInt(), table == Table.GENERATED_OUTCOMES);
  }

  public boolean isDocument() {
    return table == Table.DOCUMENTS;
  }

  /** Returns the id in a document's key. */
  public String getDocumentId() {
    return new String(key.suffix(), UTF_8);
  }

  /** Returns what a search index holds for {@code document} under this key. */
  public IndexedDocument describeDocument(Document document) {
    return new IndexedDocument(
        getDocumentId(),
        key.hash(),
        document.sequence(),
        document.version(),
        IndexedDocument.computeChecksum(document.source()));
  }

  /** Reads and decodes this key's value, which may be past its retention. */
  public @Nullable StoredValue readValue(StoreReader reader) {
    byte[] bytes = reader.get(table, key);
    return bytes == null ? null : StoredValue.CODEC.decode(bytes);
  }
}
