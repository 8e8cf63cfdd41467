package io.cedarline.cluster.document;

import io.cedarline.cluster.routing.ShardRouter;
import io.cedarline.cluster.routing.ShardRpc;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.transport.Lane;
import io.cedarline.shard.Document;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.util.List;
import java.util.Optional;

/** The requests from a coordinator to a shard leader. Each has one result per element, in order. */
final class DocumentProtocol {
  private static final Codec<String> ID_CODEC =
      new Codec<>((id, output) -> output.writeString(id), BinaryReader::readString);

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

  static final ShardRpc<List<String>, List<Optional<Document>>> GET =
      new ShardRpc<>(
          "document.get", Lane.WRITE, ID_CODEC.toListCodec(), DOCUMENT_CODEC.toListCodec());

  private DocumentProtocol() {}

  static void registerHandlers(ShardRouter router) {
    router.register(WRITE, ShardReplica::write);
    router.register(GET, ShardReplica::getDocuments);
  }
}
