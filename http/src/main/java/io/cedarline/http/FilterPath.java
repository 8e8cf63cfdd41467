package io.cedarline.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.text.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@code filter_path} parameter: dotted paths in which {@code *} matches within a name,
 * {@code **} matches any number of levels, and a leading {@code -} excludes.
 */
final class FilterPath {
  private static final String ANY_LEVELS = "**";

  private FilterPath() {}

  static JsonNode apply(List<String> expressions, JsonNode root) {
    Set<List<String>> includes = new HashSet<>();
    Set<List<String>> excludes = new HashSet<>();
    for (String expression : expressions) {
      if (expression.startsWith("-")) {
        excludes.add(splitPath(expression.substring(1)));
      } else {
        includes.add(splitPath(expression));
      }
    }
    JsonNode result = filter(root, excludes, false);
    if (result != null && !includes.isEmpty()) {
      result = filter(result, includes, true);
    }
    return result == null ? JsonNodeFactory.instance.objectNode() : result;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("\\.", -1));
  }

  /** Returns what remains of {@code node}, or null. {@code paths} are relative to it. */
  private static @Nullable JsonNode filter(JsonNode node, Set<List<String>> paths, boolean keep) {
    if (paths.contains(List.of()) || paths.contains(List.of(ANY_LEVELS))) {
      return keep ? node : null;
    }
    if (paths.isEmpty() || !node.isContainerNode()) {
      return keep ? null : node;
    }
    JsonNode result =
        node.isArray() ? filterElements(node, paths, keep) : filterFields(node, paths, keep);
    return keep && result.isEmpty() ? null : result;
  }

  private static JsonNode filterElements(JsonNode array, Set<List<String>> paths, boolean keep) {
    ArrayNode result = JsonNodeFactory.instance.arrayNode();
    for (JsonNode element : array) {
      JsonNode filtered = filter(element, paths, keep);
      if (filtered != null) {
        result.add(filtered);
      }
    }
    return result;
  }

  private static JsonNode filterFields(JsonNode object, Set<List<String>> paths, boolean keep) {
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      Set<List<String>> remainders = paths;
      for (String name : splitPath(field.getKey())) {
        remainders = descend(remainders, name);
      }
      JsonNode filtered = filter(field.getValue(), remainders, keep);
      if (filtered != null) {
        result.set(field.getKey(), filtered);
      }
    }
    return result;
  }

  /** Returns what is left of each path that matches a field called {@code name}. */
  private static Set<List<String>> descend(Set<List<String>> paths, String name) {
    Set<List<String>> remainders = new HashSet<>();
    for (List<String> path : paths) {
      int first = 0;
      while (first < path.size() && path.get(first).equals(ANY_LEVELS)) {
        first++;
      }
      if (first == path.size()) {
        remainders.add(List.of());
        continue;
      }
      if (first > 0) {
        remainders.add(path);
      }
      if (Wildcards.matches(path.get(first), name)) {
        remainders.add(path.subList(first + 1, path.size()));
      }
    }
    return remainders;
  }
}
