package io.cedarline.cluster.byquery;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client that starts a task. The defaults describe a caller inside the process. */
@FunctionalInterface
public interface Requester {
  /** Throws if this node has learned that the client's credential has changed. */
  void checkCredential();

  /** Returns the name of the client's stored credential, or null for a key of the configuration. */
  default @Nullable String getName() {
    return null;
  }

  /** Fails unless the client still waits for the response after the call. */
  default CompletableFuture<Void> confirmConnection() {
    return CompletableFuture.completedFuture(null);
  }
}
