package io.cedarline.shard;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The result of reading a document for a coordinator, which names the bytes that it has reserved. A
 * document beyond them is answered with its size, so that the coordinator can reserve that and ask
 * again. No node therefore receives more than it has room for.
 */
public sealed interface DocumentRead {
  Codec<DocumentRead> CODEC = new Codec<>(DocumentRead::write, DocumentRead::read);

  record Found(Document document) implements DocumentRead {}

  record Missing() implements DocumentRead {}

  /** The source has {@code byteCount} bytes, which did not fit. */
  record Deferred(int byteCount) implements DocumentRead {}

  /** Returns the bytes to reserve for documents of unknown size; enough for typical ones. */
  static int estimateByteCount(int documentCount) {
    return Math.clamp((long) documentCount << 12, 16 << 10, 1 << 20);
  }

  /** Reads the document of each item, and keeps those that fit into {@code maxBytes} together. */
  static <T> List<DocumentRead> readAll(
      List<T> items, Function<T, Optional<Document>> reader, long maxBytes) {
    List<DocumentRead> reads = new ArrayList<>(items.size());
    long keptBytes = 0;
    long totalBytes = 0;
    for (T item : items) {
      Optional<Document> document = reader.apply(item);
      int byteCount = document.map(found -> found.source().length).orElse(0);
      totalBytes += byteCount;
      if (totalBytes > Limits.MAX_REQUEST_BYTES) {
        throw new CedarlineException(
            ErrorType.CONTENT_TOO_LONG,
            "the requested documents exceed %d bytes; request fewer at once"
                .formatted(Limits.MAX_REQUEST_BYTES));
      }
      if (keptBytes + byteCount > maxBytes) {
        reads.add(new Deferred(byteCount));
      } else {
        keptBytes += byteCount;
        reads.add(document.<DocumentRead>map(Found::new).orElseGet(Missing::new));
      }
    }
    return reads;
  }

  private static DocumentRead read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 0 -> new Missing();
      case 1 -> new Found(Document.CODEC.decoder().apply(input));
      case 2 -> new Deferred(input.readVarInt());
      default -> throw new CorruptDataException("unknown document read tag " + tag);
    };
  }

  private void write(BinaryWriter output) {
    switch (this) {
      case Missing _ -> output.writeByte(0);
      case Found found -> Document.CODEC.encoder().accept(found.document, output.writeByte(1));
      case Deferred deferred -> output.writeByte(2).writeVarLong(deferred.byteCount);
    }
  }
}
