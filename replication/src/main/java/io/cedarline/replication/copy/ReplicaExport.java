package io.cedarline.replication.copy;

import io.cedarline.raft.LogPosition;

/**
 * The result of exporting a replica.
 *
 * @param releaseLog lets the source trim the entries after {@code lastPosition}; any thread may run
 *     it
 */
public record ReplicaExport(LogPosition lastPosition, Runnable releaseLog) {}
