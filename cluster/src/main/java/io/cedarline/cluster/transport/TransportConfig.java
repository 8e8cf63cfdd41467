package io.cedarline.cluster.transport;

import io.cedarline.common.id.NodeId;
import java.time.Duration;

/**
 * The identity and limits of a transport.
 *
 * @param clusterName connections from a node with another one are refused
 * @param threadCount the I/O threads for all lanes but replication, which gets half as many
 * @param maxBacklogBytes a connection refuses more while this many bytes wait to be written
 * @param keepAliveInterval a connection closes after five of these without an answer
 */
public record TransportConfig(
    String clusterName,
    NodeId localNode,
    int threadCount,
    long maxBacklogBytes,
    Duration keepAliveInterval) {

  /** Returns the default limits for this process's heap. */
  public static TransportConfig of(String clusterName, NodeId localNode, int threadCount) {
    long maxBacklogBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8L << 20, 64L << 20);
    return new TransportConfig(
        clusterName, localNode, threadCount, maxBacklogBytes, Duration.ofSeconds(1));
  }
}
