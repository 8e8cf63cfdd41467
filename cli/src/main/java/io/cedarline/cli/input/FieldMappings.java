package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.json.Json;
import io.cedarline.search.mapping.DynamicTemplate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that an index maps, by their dotted paths. Immutable. */
public final class FieldMappings {
  private final Map<String, JsonNode> fields = new LinkedHashMap<>();
  private final List<DynamicTemplate> templates = new ArrayList<>();
  private final String rootDynamicRule;
  private final JsonNode mappings;
  private final boolean allowsNewFields;

  public FieldMappings(JsonNode mappings) {
    this(mappings, true);
  }

  private FieldMappings(JsonNode mappings, boolean allowsNewFields) {
    this.mappings = mappings;
    this.allowsNewFields = allowsNewFields;
    addFields("", mappings);
    rootDynamicRule = mappings.path("dynamic").asText("true");
    for (JsonNode entry : mappings.path("dynamic_templates")) {
      entry.forEachEntry(
          (name, definition) -> templates.add(DynamicTemplate.parse(name, definition)));
    }
  }

  /** Returns these mappings for a load that leaves every new field to dynamic mapping. */
  public FieldMappings withoutNewFields() {
    return new FieldMappings(mappings, false);
  }

  public boolean hasTemplates() {
    return !templates.isEmpty();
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
    boolean hasCustomDateFormats = detectsDates() && mappings.has("dynamic_date_formats");
    List<String> detectedTypes =
        switch (type) {
          case "text" -> hasCustomDateFormats ? List.of("string", "date") : List.of("string");
          case "keyword" -> List.of("string");
          case "double" -> List.of("double", "long");
          case "date" -> detectsDates() ? List.of("date") : List.of("date", "string");
          default -> List.of(type);
        };
    return allowsNewFields
        && isDynamic(path)
        && detectedTypes.stream().noneMatch(detectedType -> hasTemplate(path, detectedType));
  }

  private boolean detectsDates() {
    return mappings.path("date_detection").asBoolean(true);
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
    String detectedType = type.equals("date") && !detectsDates() ? "string" : type;
    Optional<DynamicTemplate> template = findTemplate(path, detectedType);
    return template.isPresent()
        && template.equals(findTemplate(path, "string"))
        && List.of("keyword", "text").contains(template.get().mapping().path("type").asText());
  }

  /**
   * Returns whether a new field's whole values should be sent with a fraction: without one they
   * select an integer type, and with one no field indexes their spelling.
   */
  boolean needsFraction(String path) {
    JsonNode definition = predictDefinition(path, "double");
    return mayTruncateFractions(path) && !definition.has("copy_to") && !definition.has("fields");
  }

  /**
   * Returns the definition that a fraction selects, for each new field that a whole first value
   * would make an integer. Such a field matches a template or is a {@code copy_to} target, and gets
   * the values of {@code decimalPaths} and {@code integerPaths}, but not of {@code
   * nonNumericPaths}.
   */
  Map<String, JsonNode> defineDecimalFields(
      Set<String> decimalPaths, Set<String> integerPaths, Set<String> nonNumericPaths) {
    Set<String> integerTargets = addCopyTargets(integerPaths, "long");
    integerTargets.addAll(addCopyTargets(integerPaths, "double"));
    Set<String> paths = addCopyTargets(decimalPaths, "double");
    paths.retainAll(integerTargets);
    for (String detectedType : List.of("string", "date", "boolean")) {
      paths.removeAll(addCopyTargets(nonNumericPaths, detectedType));
    }
    Map<String, JsonNode> definitions = new LinkedHashMap<>();
    for (String path : paths) {
      // The server first matches an array of numbers as an object, for a geo_point template.
      if (findType(path) == null
          && !(decimalPaths.contains(path) && acceptsNewField(path, "double"))
          && mayTruncateFractions(path)
          && !predictType(path, "object").equals("geo_point")) {
        definitions.put(path, predictDefinition(path, "double"));
      }
    }
    return definitions;
  }

  /** Returns whether the field is mapped as a number, or a fraction would map it as one. */
  boolean hasNumericType(String path) {
    String type = resolveDefinition(path, "double").path("type").asText();
    return Column.DECIMAL_TYPES.contains(type) || Column.INTEGER_TYPES.contains(type);
  }

  private JsonNode resolveDefinition(String path, String detectedType) {
    return fields.getOrDefault(path, predictDefinition(path, detectedType));
  }

  private Set<String> addCopyTargets(Set<String> paths, String detectedType) {
    Set<String> allPaths = new TreeSet<>(paths);
    for (String path : paths) {
      JsonNode targets = resolveDefinition(path, detectedType).path("copy_to");
      if (fields.containsKey(path) || isDynamic(path)) {
        (targets.isTextual() ? Stream.of(targets) : targets.valueStream())
            .forEach(target -> allPaths.add(target.asText()));
      }
    }
    return allPaths;
  }

  /** Returns whether a new field's first value decides between an integer and a decimal type. */
  private boolean mayTruncateFractions(String path) {
    return isDynamic(path)
        && Column.INTEGER_TYPES.contains(predictType(path, "long"))
        && Column.DECIMAL_TYPES.contains(predictType(path, "double"));
  }

  private String predictType(String path, String detectedType) {
    return predictDefinition(path, detectedType).path("type").asText();
  }

  /**
   * Returns what a template makes of a new field. Without one, its type is {@code detectedType}.
   */
  private JsonNode predictDefinition(String path, String detectedType) {
    return findTemplate(path, detectedType)
        .map(template -> template.instantiate(getLeafName(path), detectedType))
        .orElseGet(() -> Json.MAPPER.createObjectNode().put("type", detectedType));
  }

  private static String getLeafName(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  private boolean hasTemplate(String path, String detectedType) {
    return findTemplate(path, detectedType).isPresent();
  }

  private Optional<DynamicTemplate> findTemplate(String path, String detectedType) {
    String name = getLeafName(path);
    return templates.stream()
        .filter(template -> template.matches(path, name, detectedType))
        .findFirst();
  }
}
