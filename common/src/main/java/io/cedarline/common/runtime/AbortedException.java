package io.cedarline.common.runtime;

import io.cedarline.common.error.CedarlineException;

/**
 * Unwinds work that must stop as a whole. It is no {@link CedarlineException}, because handlers
 * such as that of {@code lenient} would skip the current value and continue.
 */
public final class AbortedException extends RuntimeException {
  private final CedarlineException error;

  public AbortedException(CedarlineException error) {
    super(error.getReason(), null, false, false);
    this.error = error;
  }

  /** Returns a copy whose reason starts with {@code context}. */
  public AbortedException withContext(String context) {
    return new AbortedException(
        new CedarlineException(error.getType(), context + ": " + error.getReason()));
  }

  /** Returns the error for the client. */
  public CedarlineException getError() {
    return error;
  }
}
