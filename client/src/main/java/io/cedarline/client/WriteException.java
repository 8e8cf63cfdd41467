package io.cedarline.client;

import java.io.IOException;

/** A write did not succeed. The type of {@link #getFailure} says whether it may have been saved. */
public final class WriteException extends IOException {
  private final transient WriteResult.Failure failure;

  WriteException(WriteResult.Failure failure) {
    super(
        "%s: %s: %s"
            .formatted(
                failure.getClass().getSimpleName(), failure.write(), failure.error().reason()));
    this.failure = failure;
  }

  public WriteResult.Failure getFailure() {
    return failure;
  }
}
