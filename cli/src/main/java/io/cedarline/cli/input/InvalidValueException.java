package io.cedarline.cli.input;

/** Rejects one row. Its message names the field and the value. */
final class InvalidValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidValueException(String reason) {
    super(reason, null, false, false);
  }

  Row.Rejected toRejection(long line) {
    return new Row.Rejected(line, String.valueOf(getMessage()));
  }
}
