package io.cedarline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cedarline.client.http.ClientJson;
import java.io.IOException;

/** Keeps a caller's JSON text from changing the structure of the bulk request that embeds it. */
final class JsonLines {
  private JsonLines() {}

  /** The node validates a single line itself, and rejects only that item. */
  static String toSingleLine(String json) {
    if (json.indexOf('\n') < 0 && !json.isBlank()) {
      return json;
    }
    checkSingleObject(json);
    // Valid JSON has line breaks only between tokens.
    return json.replace('\n', ' ').replace('\r', ' ');
  }

  static void checkSingleObject(String json) {
    try (JsonParser parser = ClientJson.MAPPER.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.skipChildren().nextToken() != null) {
        throw new IllegalArgumentException("the document must be exactly one JSON object");
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("the document is not valid JSON: " + e.getMessage(), e);
    }
  }

  /** UTF-8 cannot encode an unpaired surrogate, which would be sent as a question mark. */
  static void checkSurrogates(String subject, String text) {
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw new IllegalArgumentException(
          subject + " has an unpaired surrogate, which is half of a character");
    }
  }
}
