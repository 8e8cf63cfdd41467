package io.cedarline.cluster.document;

import io.cedarline.cluster.routing.ShardRouter;
import io.cedarline.cluster.routing.ShardRpc;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import io.cedarline.common.transport.Lane;
import io.cedarline.shard.Document;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The requests from a coordinator to a shard leader. Each has one result per element, in order. */
final class DocumentProtocol {
  /**
   * One document to read.
   *
   * @param byteAllowance this document's share of the response limit of the whole request
   */
  record Get(String documentId, int byteAllowance) {}

  private static final Codec<Get> GET_CODEC =
      new Codec<>(
          (get, output) -> output.writeString(get.documentId()).writeVarLong(get.byteAllowance()),
          input -> new Get(input.readString(), input.readVarInt()));

  private static final Codec<Optional<Document>> DOCUMENT_CODEC =
      new Codec<>(
          (document, output) ->
              output.writeNullable(document.orElse(null), Document.CODEC.encoder()),
          input -> Optional.ofNullable(input.readNullable(Document.CODEC.decoder())));

  static final ShardRpc<List<ClientMutation>, List<WriteOutcome>> WRITE =
      new ShardRpc<>(
          "document.write",
          Lane.WRITE,
          ClientMutation.CODEC.toListCodec(),
          WriteOutcome.CODEC.toListCodec());

  static final ShardRpc<List<Get>, List<Optional<Document>>> GET =
      new ShardRpc<>(
          "document.get", Lane.WRITE, GET_CODEC.toListCodec(), DOCUMENT_CODEC.toListCodec());

  private DocumentProtocol() {}

  static void registerHandlers(ShardRouter router) {
    router.register(WRITE, ShardReplica::write);
    router.register(GET, DocumentProtocol::readDocuments);
  }

  /** Shares keep the answers of many shards from together exhausting the coordinator's heap. */
  private static CompletableFuture<List<Optional<Document>>> readDocuments(
      ShardReplica replica, List<Get> gets) {
    long limit =
        Math.max(Limits.MAX_DOCUMENT_BYTES, gets.stream().mapToLong(Get::byteAllowance).sum());
    return replica
        .getDocuments(gets.stream().map(Get::documentId).toList())
        .thenApply(
            documents -> {
              long byteCount =
                  documents.stream()
                      .flatMap(Optional::stream)
                      .mapToLong(document -> document.source().length)
                      .sum();
              if (byteCount > limit) {
                throw new CedarlineException(
                    ErrorType.CONTENT_TOO_LONG,
                    "%d documents of one shard have %d bytes, but their share of the response is %d; request fewer at once"
                        .formatted(gets.size(), byteCount, limit));
              }
              return documents;
            });
  }
}
