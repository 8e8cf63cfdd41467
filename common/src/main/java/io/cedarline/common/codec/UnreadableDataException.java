package io.cedarline.common.codec;

/** Repeated reads of stored bytes failed with an I/O error. The bytes may become readable again. */
public final class UnreadableDataException extends CorruptDataException {
  public UnreadableDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
