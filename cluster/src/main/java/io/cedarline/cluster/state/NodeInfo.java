package io.cedarline.cluster.state;

import io.cedarline.common.id.NodeId;
import io.cedarline.replication.DiskIncarnation;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself.
 *
 * @param address the transport address, as {@code host:port}
 * @param httpAddress the address for clients, as {@code host:port}
 */
public record NodeInfo(
    NodeId id,
    String address,
    String httpAddress,
    @Nullable String zone,
    DiskIncarnation incarnation) {}
