package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cedarline.search.mapping.DynamicTemplate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that an index maps, by their dotted paths. Immutable. */
public final class FieldMappings {
  private static final String DYNAMIC_TYPE = "{dynamic_type}";

  private final Map<String, JsonNode> fields = new LinkedHashMap<>();
  private final List<DynamicTemplate> templates = new ArrayList<>();
  private final String rootDynamicRule;

  public FieldMappings(JsonNode mappings) {
    addFields("", mappings);
    rootDynamicRule = mappings.path("dynamic").asText("true");
    for (JsonNode entry : mappings.path("dynamic_templates")) {
      entry.forEachEntry(
          (name, definition) -> templates.add(DynamicTemplate.parse(name, definition)));
    }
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
        : fields.keySet().stream()
            .filter(name::equalsIgnoreCase)
            .findFirst()
            .orElseGet(() -> resolveCoordinate(name));
  }

  private String resolveCoordinate(String name) {
    return fields.keySet().stream()
        .flatMap(parent -> Stream.of(parent + ".lat", parent + ".lon"))
        .filter(path -> path.equalsIgnoreCase(name) && findGeoPoint(path) != null)
        .findFirst()
        .orElse(name);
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

  /** Returns whether no rule of the index decides about a new field with values of {@code type}. */
  boolean acceptsNewField(String path, String type) {
    List<String> detectedTypes =
        switch (type) {
          case "text", "keyword" -> List.of("string");
          case "double" -> List.of("double", "long");
          default -> List.of(type);
        };
    return isDynamic(path)
        && detectedTypes.stream().noneMatch(detectedType -> hasTemplate(path, detectedType));
  }

  private boolean isDynamic(String path) {
    String dynamicRule = rootDynamicRule;
    for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
      String parentPath = path.substring(0, end);
      JsonNode parent = fields.get(parentPath);
      if (parent == null ? hasTemplate(parentPath, "object") : !isEnabledObject(parent)) {
        return false;
      }
      if (parent != null) {
        dynamicRule = parent.path("dynamic").asText(dynamicRule);
      }
    }
    return dynamicRule.equals("true");
  }

  private static boolean isEnabledObject(JsonNode field) {
    return List.of("object", "nested").contains(field.path("type").asText("object"))
        && field.path("enabled").asBoolean(true);
  }

  /** Returns whether one template maps a new field as text, for {@code type} and for strings. */
  boolean hasTextTemplate(String path, String type) {
    Optional<DynamicTemplate> template = findTemplate(path, type);
    return template.isPresent()
        && template.equals(findTemplate(path, "string"))
        && List.of("keyword", "text").contains(template.get().mapping().path("type").asText());
  }

  /**
   * Returns whether a new field's whole values should be sent with a fraction: without one they
   * select an integer type, and with one no field indexes their spelling.
   */
  boolean needsFraction(String path) {
    JsonNode mapping = findTemplateMapping(path, "double");
    return isDynamic(path)
        && List.of(DYNAMIC_TYPE, "long", "integer", "short", "byte")
            .contains(findTemplateMapping(path, "long").path("type").asText(DYNAMIC_TYPE))
        && List.of(DYNAMIC_TYPE, "double", "float", "half_float", "scaled_float")
            .contains(mapping.path("type").asText(DYNAMIC_TYPE))
        && !mapping.has("copy_to")
        && !mapping.has("fields");
  }

  private JsonNode findTemplateMapping(String path, String detectedType) {
    return findTemplate(path, detectedType)
        .map(DynamicTemplate::mapping)
        .orElse(MissingNode.getInstance());
  }

  private boolean hasTemplate(String path, String detectedType) {
    return findTemplate(path, detectedType).isPresent();
  }

  private Optional<DynamicTemplate> findTemplate(String path, String detectedType) {
    String name = path.substring(path.lastIndexOf('.') + 1);
    return templates.stream()
        .filter(template -> template.matches(path, name, detectedType))
        .findFirst();
  }
}
