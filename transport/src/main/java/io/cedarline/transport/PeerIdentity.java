package io.cedarline.transport;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a process states in a handshake, besides its name. Layout: the components in order.
 *
 * @param clusterUuid null until the node has joined a cluster
 * @param supersededIds the latest continuity ids, of any node, that the sender knows as superseded,
 *     and the ids of the runs with which their successors have compared their disks
 * @param registeredStateVersion the latest version of the cluster state in which the sender has
 *     seen its continuity id registered, or 0
 */
record PeerIdentity(
    @Nullable UUID clusterUuid,
    NodeRun run,
    List<UUID> supersededIds,
    long registeredStateVersion) {
  /** Returns null if {@code input} is at its end. */
  static @Nullable PeerIdentity readIfPresent(BinaryReader input) {
    return input.getRemainingByteCount() == 0
        ? null
        : new PeerIdentity(
            input.readNullable(BinaryReader::readUuid),
            NodeRun.read(input),
            input.readList(BinaryReader::readUuid),
            input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeNullable(clusterUuid, (uuid, target) -> target.writeUuid(uuid));
    run.write(output);
    output.writeList(supersededIds, (uuid, target) -> target.writeUuid(uuid));
    output.writeVarLong(registeredStateVersion);
  }
}
