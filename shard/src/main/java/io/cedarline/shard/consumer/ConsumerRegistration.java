package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.shard.event.Origin;
import java.util.List;
import java.util.UUID;

/**
 * The part of a consumer's configuration that shards need.
 *
 * @param startsAtEarliest whether the consumer starts at the trim floor, or else at the next event
 */
public record ConsumerRegistration(
    UUID uuid, String name, List<Origin> origins, boolean startsAtEarliest) {

  public ConsumerRegistration {
    origins = origins.stream().distinct().sorted().toList();
  }

  public static ConsumerRegistration read(BinaryReader input) {
    return new ConsumerRegistration(
        input.readUuid(),
        input.readString(),
        input.readList(in -> Origin.fromCode(in.readByte())),
        input.readBoolean());
  }

  public void write(BinaryWriter output) {
    output.writeUuid(uuid).writeString(name);
    output.writeList(origins, (origin, out) -> out.writeByte(origin.getCode()));
    output.writeBoolean(startsAtEarliest);
  }
}
