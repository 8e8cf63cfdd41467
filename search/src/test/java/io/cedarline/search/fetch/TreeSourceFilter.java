package io.cedarline.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.common.text.Wildcards;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reference for {@link SourceSelector}: the same rules, on a parsed tree. */
record TreeSourceFilter(List<String> includes, List<String> excludes) {
  JsonNode apply(JsonNode source) {
    return filterObject(source, "", includes.isEmpty());
  }

  private ObjectNode filterObject(JsonNode object, String pathPrefix, boolean parentIncluded) {
    ObjectNode result = Json.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      String path = pathPrefix + entry.getKey();
      if (matchesPathOrAncestor(excludes, path, pathPrefix.length())) {
        continue;
      }
      boolean included =
          parentIncluded || matchesPathOrAncestor(includes, path, pathPrefix.length());
      JsonNode value = filterValue(entry.getValue(), path, included);
      if (value != null) {
        result.set(entry.getKey(), value);
      }
    }
    return result;
  }

  private @Nullable JsonNode filterValue(JsonNode value, String path, boolean included) {
    if (!value.isContainerNode() || (included && excludes.isEmpty())) {
      return included ? value : null;
    }
    JsonNode filtered =
        value.isObject()
            ? filterObject(value, path + ".", included)
            : filterArray(value, path, included);
    return included || !filtered.isEmpty() ? filtered : null;
  }

  private ArrayNode filterArray(JsonNode array, String path, boolean included) {
    ArrayNode result = Json.MAPPER.createArrayNode();
    for (JsonNode element : array) {
      JsonNode filtered = filterValue(element, path, included);
      boolean emptied = filtered != null && filtered.isEmpty() && !element.isEmpty();
      if (filtered != null && !emptied) {
        result.add(filtered);
      }
    }
    return result;
  }

  /** A key that contains dots, from {@code keyOffset} in {@code path}, has implicit ancestors. */
  private static boolean matchesPathOrAncestor(List<String> patterns, String path, int keyOffset) {
    for (String pattern : patterns) {
      for (int dot = path.indexOf('.', keyOffset); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        if (Wildcards.matches(pattern, path.substring(0, dot))) {
          return true;
        }
      }
      if (Wildcards.matches(pattern, path)) {
        return true;
      }
    }
    return false;
  }
}
