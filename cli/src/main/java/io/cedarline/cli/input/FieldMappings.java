package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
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
  /** Stands for the type of a new field that gets {@link #instantiateDecimalTemplate}. */
  public static final String DECIMAL_TEMPLATE = "template for double";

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

  /**
   * Returns the type with which to map a new field with values of {@code type}, or null to leave it
   * to the index. A field with fractions is not left if a whole first value would change its type.
   */
  @Nullable String selectNewType(String path, String type) {
    if (!type.equals("double") || !isDynamic(path)) {
      return acceptsNewField(path, type) ? type : null;
    }
    Optional<DynamicTemplate> template = findTemplate(path, type);
    if (template.isEmpty()) {
      return type;
    }
    boolean hasFixedType =
        template.equals(findTemplate(path, "long"))
            && template
                .get()
                .instantiate(path, type)
                .equals(template.get().instantiate(path, "long"));
    return hasFixedType ? null : DECIMAL_TEMPLATE;
  }

  public JsonNode instantiateDecimalTemplate(String path) {
    return findTemplate(path, "double").orElseThrow().instantiate(getName(path), "double");
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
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

  private boolean hasTemplate(String path, String detectedType) {
    return findTemplate(path, detectedType).isPresent();
  }

  private Optional<DynamicTemplate> findTemplate(String path, String detectedType) {
    return templates.stream()
        .filter(template -> template.matches(path, getName(path), detectedType))
        .findFirst();
  }
}
