package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.shard.event.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A write that a client sent. Only the public document API constructs one.
 *
 * @param fingerprint a hash of the operation, preconditions and body bytes; not compared for a
 *     generated key
 */
public record ClientMutation(
    String documentId,
    Operation operation,
    @Nullable Precondition precondition,
    IdempotencyKey key,
    Fingerprint fingerprint,
    NameResolution resolution)
    implements Mutation {

  public static final Codec<ClientMutation> CODEC =
      new Codec<>(ClientMutation::write, ClientMutation::read);

  private static ClientMutation read(BinaryReader input) {
    return new ClientMutation(
        input.readString(),
        Operation.read(input),
        input.readNullable(Precondition::read),
        IdempotencyKey.read(input),
        Fingerprint.read(input),
        NameResolution.read(input));
  }

  private void write(BinaryWriter output) {
    output.writeString(documentId);
    operation.write(output);
    output.writeNullable(precondition, Precondition::write);
    key.write(output);
    fingerprint.write(output);
    resolution.write(output);
  }

  public ClientMutation withResolution(NameResolution newResolution) {
    return new ClientMutation(documentId, operation, precondition, key, fingerprint, newResolution);
  }

  public OutcomeQuery toOutcomeQuery() {
    return new OutcomeQuery(documentId, key, fingerprint);
  }

  @Override
  public Origin getOrigin() {
    return Origin.CLIENT;
  }

  /** Returns roughly how much memory this mutation holds, for admission control. */
  public int estimateByteCount() {
    return 200 + documentId.length() + key.text().length() + operation.getBodyByteCount();
  }
}
