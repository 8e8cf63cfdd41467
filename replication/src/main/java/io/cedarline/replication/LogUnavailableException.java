package io.cedarline.replication;

/** The requested log entries were trimmed, or their replica has stopped or split. */
public final class LogUnavailableException extends RuntimeException {
  public LogUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
