package io.cedarline.common.id;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/**
 * One member of a replicated group. A replica that loses its data never returns under the same
 * {@code number}, because it would have forgotten its votes and acknowledgements.
 */
public record ReplicaId(NodeId node, long number) implements Comparable<ReplicaId> {
  public static ReplicaId read(BinaryReader input) {
    return new ReplicaId(new NodeId(input.readString()), input.readVarLong());
  }

  public void write(BinaryWriter output) {
    output.writeString(node.name()).writeVarLong(number);
  }

  @Override
  public int compareTo(ReplicaId other) {
    int order = node.compareTo(other.node);
    return order != 0 ? order : Long.compare(number, other.number);
  }

  @Override
  public String toString() {
    return node + "#" + number;
  }
}
