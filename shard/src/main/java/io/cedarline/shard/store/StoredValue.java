package io.cedarline.shard.store;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.shard.Document;
import io.cedarline.shard.mutation.Fingerprint;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.storage.document.StoreReader;
import java.util.Optional;

/**
 * A value in the document store: a tag byte and the fields in declaration order, of which an absent
 * external version is omitted. The store adds the format version and the checksum. {@code
 * ageMillis} is the shard's logged age at the write.
 */
public sealed interface StoredValue {
  Codec<StoredValue> CODEC = new Codec<>(StoredValue::write, StoredValue::read);

  long NO_EXTERNAL_VERSION = -1;

  /**
   * Returns the last external version that a client has given this id from feature level 4 on, or
   * {@link #NO_EXTERNAL_VERSION}. It outlasts later writes without a version, and is never
   * forgotten.
   */
  default long externalVersion() {
    return NO_EXTERNAL_VERSION;
  }

  /** A document that exists. */
  record Live(Document document, long externalVersion) implements StoredValue {
    public Live(Document document) {
      this(document, NO_EXTERNAL_VERSION);
    }
  }

  /**
   * Remembers the version of a deleted document, so that a new one continues from it.
   *
   * @param expired whether expiry deleted the document, so that no client assigned {@code version}
   */
  record Tombstone(long version, long ageMillis, boolean expired, long externalVersion)
      implements StoredValue {
    public Tombstone(long version, long ageMillis, boolean expired) {
      this(version, ageMillis, expired, NO_EXTERNAL_VERSION);
    }

    /** Creates the tombstone of a client's delete. */
    public Tombstone(long version, long ageMillis) {
      this(version, ageMillis, false);
    }
  }

  /**
   * The one outcome of an idempotency key.
   *
   * @param keyTimeMillis the key's own time, or {@link #UNDATED}
   */
  record Outcome(Fingerprint fingerprint, WriteOutcome outcome, long ageMillis, long keyTimeMillis)
      implements StoredValue {
    /** Lies below every key watermark. */
    public static final long UNDATED = -1;
  }

  static Optional<Document> findDocument(StoreReader reader, TableKey key) {
    return key.readValue(reader) instanceof Live live
        ? Optional.of(live.document)
        : Optional.empty();
  }

  static StoredValue read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 1 -> new Live(Document.CODEC.decoder().apply(input));
      case 2, 4 -> new Tombstone(input.readVarLong(), input.readVarLong(), tag == 4);
      case 5 -> new Live(Document.CODEC.decoder().apply(input), input.readVarLong());
      case 6, 7 ->
          new Tombstone(input.readVarLong(), input.readVarLong(), tag == 7, input.readVarLong());
      case 3 ->
          new Outcome(
              Fingerprint.read(input),
              WriteOutcome.read(input),
              input.readVarLong(),
              input.readVarLong() - 1);
      default -> throw new CorruptDataException("unknown stored value tag " + tag);
    };
  }

  default void write(BinaryWriter output) {
    boolean hasExternalVersion = externalVersion() != NO_EXTERNAL_VERSION;
    switch (this) {
      case Live live ->
          Document.CODEC
              .encoder()
              .accept(live.document, output.writeByte(hasExternalVersion ? 5 : 1));
      case Tombstone tombstone ->
          output
              .writeByte(
                  hasExternalVersion ? (tombstone.expired ? 7 : 6) : (tombstone.expired ? 4 : 2))
              .writeVarLong(tombstone.version)
              .writeVarLong(tombstone.ageMillis);
      case Outcome outcome -> {
        outcome.fingerprint.write(output.writeByte(3));
        outcome.outcome.write(output);
        output.writeVarLong(outcome.ageMillis).writeVarLong(outcome.keyTimeMillis + 1);
      }
    }
    if (hasExternalVersion) {
      output.writeVarLong(externalVersion());
    }
  }
}
