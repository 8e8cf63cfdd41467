package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields that an index maps, by their dotted paths. Immutable. */
public final class FieldMappings {
  private final Map<String, JsonNode> fields = new LinkedHashMap<>();
  private final boolean hasOwnDynamicRules;

  public FieldMappings(JsonNode mappings) {
    addFields("", mappings);
    hasOwnDynamicRules =
        !mappings.path("dynamic").asText("true").equals("true")
            || mappings.has("dynamic_templates");
  }

  private void addFields(String prefix, JsonNode parent) {
    for (Map.Entry<String, JsonNode> field : parent.path("properties").properties()) {
      fields.put(prefix + field.getKey(), field.getValue());
      addFields(prefix + field.getKey() + ".", field.getValue());
    }
  }

  /**
   * Returns the mapped field that differs from {@code name} in letter case at most, or the name.
   */
  String resolveName(String name) {
    return fields.containsKey(name)
        ? name
        : fields.keySet().stream().filter(name::equalsIgnoreCase).findFirst().orElse(name);
  }

  /** Returns null for a field that is not mapped. A date with its own format counts as text. */
  @Nullable String findType(String path) {
    JsonNode field = fields.get(path);
    if (field == null) {
      return findGeoPoint(path) == null ? null : "double";
    }
    return field.has("format") ? "text" : field.path("type").asText("object");
  }

  /** Returns the geo point of which {@code path} is a coordinate, as in {@code location.lat}. */
  @Nullable String findGeoPoint(String path) {
    String parentPath = path.substring(0, Math.max(0, path.lastIndexOf('.')));
    JsonNode parent = fields.get(parentPath);
    return parent != null && parent.path("type").asText().equals("geo_point") ? parentPath : null;
  }

  /** Returns whether the index leaves the type of a new field to the load. */
  public boolean acceptsNewFields() {
    return !hasOwnDynamicRules;
  }
}
