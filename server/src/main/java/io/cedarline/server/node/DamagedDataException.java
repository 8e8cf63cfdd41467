package io.cedarline.server.node;

import io.cedarline.common.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A file that all replicas of the node share is unreadable. The node does not discard it by itself:
 * it may hold the last copy of a shard, and the same cause, such as a newer file format, may affect
 * every node.
 */
final class DamagedDataException extends IOException {
  DamagedDataException(Path dataDirectory, CorruptDataException cause) {
    super(
        """
        the data directory [%s] is damaged, and this node cannot start from it: %s
        To rebuild this node from the other replicas:
          1. Run `cedarline status` against another node. If a shard has no leader, first start the other nodes that hold it.
          2. Move the contents of the data directory to another location, and start this node again.
          3. Delete the moved files only once the cluster is green. They may hold the last copy of a shard.\
        """
            .formatted(dataDirectory, cause.getMessage()),
        cause);
  }
}
