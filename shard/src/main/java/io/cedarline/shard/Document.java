package io.cedarline.shard;

import io.cedarline.common.codec.Codec;

/** The current version of a document. {@code source} is a UTF-8 JSON object. */
public record Document(long version, long sequence, byte[] source) {
  public static final Codec<Document> CODEC =
      new Codec<>(
          (document, output) ->
              output
                  .writeVarLong(document.version)
                  .writeVarLong(document.sequence)
                  .writeBytes(document.source),
          input -> new Document(input.readVarLong(), input.readVarLong(), input.readBytes()));
}
