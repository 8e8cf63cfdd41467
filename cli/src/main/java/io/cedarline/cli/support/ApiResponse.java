package io.cedarline.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.json.Json;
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
      return Json.MAPPER.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException(this + ", which is not JSON", e));
    }
  }

  /** Returns the body of a 2xx response, and throws for any other. */
  public JsonNode requireSuccess() throws IOException {
    if (!isSuccessful()) {
      throw new IOException(toString());
    }
    return parseJson();
  }

  /** Returns the type and reason of an error response, and any other body as it is. */
  private String describeBody() {
    try {
      JsonNode error = Json.MAPPER.readTree(body).path("error");
      return error.has("reason")
          ? error.path("type").asText() + ": " + error.path("reason").asText()
          : getText();
    } catch (IOException _) {
      return getText();
    }
  }

  @Override
  public String toString() {
    String text = describeBody();
    return "%s returned %d: %s"
        .formatted(request, status, text.substring(0, Math.min(text.length(), MAX_EXCERPT_LENGTH)));
  }
}
