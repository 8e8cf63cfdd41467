package io.cedarline.shard.consumer;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.shard.event.Origin;
import java.util.List;
import java.util.UUID;

/** The part of a consumer's configuration that shards need. */
public record ConsumerRegistration(
    UUID uuid,
    String name,
    List<Origin> origins,
    @JsonAlias("startsAtEarliest") ConsumerStart start) {

  public ConsumerRegistration {

    origins = origins.stream().distinct().sorted().toList();
  }

  public static ConsumerRegistration read(BinaryReader input) {
    return new ConsumerRegistration(
        input.readUuid(),
        input.readString(),
        input.readList(in -> Origin.fromCode(in.readByte())),
        ConsumerStart.read(input));
  }

  public void write(BinaryWriter output) {
    output.writeUuid(uuid).writeString(name);
    output.writeList(origins, (origin, out) -> out.writeByte(origin.getCode()));
    start.write(output);
  }
}
