package io.cedarline.relay;

import java.io.IOException;

/** The relay cannot continue without an operator's action, which the message names. */
public final class RelayException extends IOException {
  RelayException(String message) {
    super(message);
  }

  RelayException(String message, Throwable cause) {
    super(message, cause);
  }
}
