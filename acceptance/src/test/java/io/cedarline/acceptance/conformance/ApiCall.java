package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.http.ApiClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The HTTP request that a {@code do} step describes. */
record ApiCall(String method, String target, String body) {
  /**
   * Chooses the longest URL whose path parameters are all in {@code arguments}. Returns null if
   * there is none, or if the API does not have one of the arguments.
   */
  static @Nullable ApiCall create(JsonNode api, JsonNode arguments) {
    JsonNode url =
        api.at("/url/paths")
            .valueStream()
            .filter(
                path ->
                    path.path("parts")
                        .propertyStream()
                        .allMatch(part -> isSet(arguments, part.getKey())))
            .max(Comparator.comparingInt(path -> path.path("parts").size()))
            .orElse(null);
    if (url == null) {
      return null;
    }
    String path = url.get("path").asText();
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (Map.Entry<String, JsonNode> argument : arguments.properties()) {
      String name = argument.getKey();
      String value = ApiClient.encodeComponent(formatArgument(argument.getValue()));
      if (url.path("parts").has(name)) {
        path = path.replace("{" + name + "}", value);
      } else if (!List.of("body", "ignore").contains(name) && !isPathParameter(api, name)) {
        query.add(name + "=" + value);
      }
    }
    List<String> methods = url.get("methods").valueStream().map(JsonNode::asText).toList();
    boolean prefersPost = arguments.has("body") && methods.contains("POST");
    return new ApiCall(
        prefersPost ? "POST" : methods.getFirst(),
        (path.startsWith("/") ? "" : "/") + path + query,
        formatBody(arguments.path("body"), api.at("/body/serialize").asText().equals("bulk")));
  }

  private static boolean isSet(JsonNode arguments, String name) {
    return arguments.hasNonNull(name) && !formatArgument(arguments.get(name)).isEmpty();
  }

  private static boolean isPathParameter(JsonNode api, String name) {
    return api.at("/url/paths").valueStream().anyMatch(path -> path.path("parts").has(name));
  }

  private static String formatArgument(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
        : value.asText();
  }

  private static String formatBody(JsonNode body, boolean isLineDelimited) {
    if (body.isMissingNode() || body.isNull()) {
      return "";
    }
    if (body.isArray()) {
      return body.valueStream()
          .map(line -> formatBody(line, false) + "\n")
          .collect(Collectors.joining());
    }
    String text = body.isTextual() ? body.asText() : body.toString();
    return isLineDelimited && !text.endsWith("\n") ? text + "\n" : text;
  }
}
