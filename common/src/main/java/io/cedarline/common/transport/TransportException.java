package io.cedarline.common.transport;

/** A request got no response: the peer is unknown or unreachable, or the timeout passed. */
public final class TransportException extends RuntimeException {
  private final boolean possiblyDelivered;

  public TransportException(String message, boolean possiblyDelivered) {
    super(message, null, false, false);
    this.possiblyDelivered = possiblyDelivered;
  }

  /** Returns false only if the peer's handler certainly did not and will not see the request. */
  public boolean isPossiblyDelivered() {
    return possiblyDelivered;
  }
}
