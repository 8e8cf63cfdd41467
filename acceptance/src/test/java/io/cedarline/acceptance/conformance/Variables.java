package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.common.json.Json;
import java.util.HashMap;
import java.util.Map;

/** The last response of a case, and the values that its {@code set} steps have stored. */
final class Variables {
  private final Map<String, JsonNode> values = new HashMap<>();
  private JsonNode response = MissingNode.getInstance();

  void setResponse(JsonNode response) {
    this.response = response;
    values.put("body", response);
  }

  void storeValue(String name, String path) {
    values.put(name, findValue(path));
  }

  /** Returns a copy of {@code node} in which each string {@code $name} is that variable's value. */
  JsonNode substitute(JsonNode node) {
    if (node.isObject()) {
      ObjectNode copy = Json.MAPPER.createObjectNode();
      node.forEachEntry((name, value) -> copy.set(name, substitute(value)));
      return copy;
    }
    if (node.isArray()) {
      return Json.MAPPER
          .createArrayNode()
          .addAll(node.valueStream().map(this::substitute).toList());
    }
    return node.isTextual() && node.asText().startsWith("$")
        ? values.getOrDefault(node.asText().substring(1), node)
        : node;
  }

  /** Follows a dotted path into the last response. A backslash escapes a dot in a key. */
  JsonNode findValue(String path) {
    JsonNode node = response;
    if (path.isEmpty() || path.equals("$body")) {
      return node;
    }
    for (String segment : path.replaceFirst("^\\$body\\.", "").split("(?<!\\\\)\\.", 0)) {
      String key = substitute(TextNode.valueOf(segment.replace("\\.", "."))).asText();
      node =
          node.isArray() && key.matches("\\d+") ? node.path(Integer.parseInt(key)) : node.path(key);
    }
    return node;
  }
}
