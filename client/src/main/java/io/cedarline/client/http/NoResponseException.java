package io.cedarline.client.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request got no response, for a reason that a retry may overcome. */
public final class NoResponseException extends IOException {
  private final boolean maybeReceived;

  NoResponseException(String message, boolean maybeReceived, @Nullable Throwable cause) {
    super(message, cause);
    this.maybeReceived = maybeReceived;
  }

  /** Returns false only if no node can have received the request. */
  public boolean isMaybeReceived() {
    return maybeReceived;
  }
}
