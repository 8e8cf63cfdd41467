package io.cedarline.client.http;

import java.io.IOException;

/** A node answered with an error status. */
public final class ApiException extends IOException {
  private final int status;
  private final String errorType;

  ApiException(ApiResponse response) {
    super(response.toString());
    status = response.status();
    errorType = response.parseError().path("type").asText();
  }

  public int getStatus() {
    return status;
  }

  /** Returns {@code error.type}, such as {@code index_not_found_exception}, or an empty string. */
  public String getErrorType() {
    return errorType;
  }
}
