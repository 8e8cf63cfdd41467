package io.cedarline.replication.group;

import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.replication.ReplicationSettings;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.log.LogStore;
import java.util.concurrent.CompletableFuture;

/** The services of a node that all parts of replication use. */
public record NodeContext(
    NodeRuntime runtime,
    Transport transport,
    Disk disk,
    LogStore logStore,
    ReplicationSettings settings) {

  /** Registers a handler that runs on {@code loop}; an exception fails only its request. */
  public <Q, R> void registerOnLoop(
      Rpc<Q, R> rpc, EventLoop loop, Transport.Handler<Q, R> handler) {
    transport.register(
        rpc,
        (sender, request) ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(value -> handler.handle(sender, value), loop));
  }
}
