package io.cedarline.replication;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.NodeId;
import java.time.Duration;

/**
 * A leader's statement about one member: every ReadIndex that any leader has granted to {@code
 * node} so far was requested at least {@code age} ago.
 */
public record ReadIndexAge(NodeId node, Duration age) {
  public static ReadIndexAge read(BinaryReader input) {
    return new ReadIndexAge(new NodeId(input.readString()), Duration.ofNanos(input.readVarLong()));
  }

  public void write(BinaryWriter output) {
    output.writeString(node.name());
    output.writeVarLong(age.toNanos());
  }
}
