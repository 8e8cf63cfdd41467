package io.cedarline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A response. {@code request} is the method and URL that it answers, for error messages. */
public record ApiResponse(String request, int status, byte[] body) {
  private static final int MAX_EXCERPT_LENGTH = 1000;

  public boolean isSuccessful() {
    return status / 100 == 2;
  }

  public String getText() {
    return new String(body, UTF_8);
  }

  public JsonNode parseJson() {
    try {
      return ClientJson.parseTree(body);
    } catch (UncheckedIOException e) {
      throw new UncheckedIOException(new IOException(this + ", which is not JSON", e));
    }
  }

  /** Returns the body of a 2xx response, and throws {@link ApiException} for any other. */
  public JsonNode requireSuccess() throws IOException {
    checkSuccess();
    return parseJson();
  }

  public void checkSuccess() throws ApiException {
    if (!isSuccessful()) {
      throw new ApiException(this);
    }
  }

  /** Returns the body's {@code error} field. A proxy's response, for example, has none. */
  public JsonNode parseError() {
    try {
      return ClientJson.parseTree(body).path("error");
    } catch (UncheckedIOException e) {
      return MissingNode.getInstance();
    }
  }

  @Override
  public String toString() {
    JsonNode error = parseError();
    String text =
        error.has("reason")
            ? error.path("type").asText() + ": " + error.path("reason").asText()
            : getText();
    return "%s returned %d: %s"
        .formatted(request, status, text.substring(0, Math.min(text.length(), MAX_EXCERPT_LENGTH)));
  }
}
