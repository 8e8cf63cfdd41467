package io.cedarline.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * Where the first id of a scroll continues. One node stores it as JSON text, of which release 0.2.0
 * reads and writes only {@code after}.
 *
 * @param after the sort values of the last hit so far
 * @param secondPageConnectionId the connection that requested the second page, if that page had
 *     hits and is the latest one read with the first id
 */
record ScrollPosition(JsonNode after, @Nullable String secondPageConnectionId) {
  static ScrollPosition decode(String text) {
    JsonNode position =
        Json.parseObject(text.getBytes(UTF_8), ErrorType.INTERNAL, "scroll position");
    return new ScrollPosition(position.path("after"), position.path("connection").textValue());
  }

  String encode() {
    return Json.MAPPER
        .createObjectNode()
        .put("connection", secondPageConnectionId)
        .set("after", after)
        .toString();
  }
}
