package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of JSON documents whose dynamic mapping would depend on which value arrives
 * first. Read-only after the scan.
 */
final class JsonProfile {
  /** Ten times the default of {@code index.mapping.total_fields.limit}. */
  private static final int MAX_FIELD_COUNT = 10_000;

  /** The server refuses a longer path. */
  private static final int MAX_PATH_LENGTH = 1024;

  private static final String SLASHED_DATE_FORMAT = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis";

  private final InputOptions options;
  private final Map<String, JsonFieldProfile> fields = new LinkedHashMap<>();

  JsonProfile(InputOptions options) {
    this.options = options;
  }

  void addDocument(JsonNode document, long line) {
    document.forEachEntry(
        (name, value) -> {
          if (!name.equals(Row.ID)) {
            addProperty(name, 0, value, line);
          }
        });
  }

  /** Each dot in {@code path} from {@code keyOffset} on implies an object. */
  private void addProperty(String path, int keyOffset, JsonNode value, long line) {
    if (path.length() > MAX_PATH_LENGTH) {
      return;
    }
    for (int end = path.indexOf('.', keyOffset); end >= 0; end = path.indexOf('.', end + 1)) {
      JsonNode parent = Json.MAPPER.createObjectNode().putNull(path.substring(end + 1));
      countValue(path.substring(0, end), parent, line);
    }
    addValue(path, value, line);
  }

  private void addValue(String path, JsonNode value, long line) {
    if (value.isArray()) {
      value.forEach(element -> addValue(path, element, line));
    } else if (!value.isNull()) {
      countValue(path, value, line);
      value.forEachEntry(
          (name, child) -> addProperty(path + "." + name, path.length() + 1, child, line));
    }
  }

  private void countValue(String path, JsonNode value, long line) {
    if (fields.size() < MAX_FIELD_COUNT || fields.containsKey(path)) {
      fields.computeIfAbsent(path, _ -> new JsonFieldProfile(path, options)).addValue(value, line);
    }
  }

  /** See {@link RowSource#resolveFields}. */
  Map<String, ObjectNode> resolveFields(FieldMappings mappings, Consumer<String> warnings) {
    NewFields newFields = new NewFields(mappings);
    fields.forEach(
        (path, field) -> {
          if (!isNew(path, mappings)) {
            return;
          }
          String predictedType = field.predictType(mappings);
          if (predictedType == null) {
            addMixedField(path, field, mappings, newFields, warnings);
          } else if (List.of("text", "keyword").contains(predictedType)
              && !path.equals(options.idField)) {
            field.checkStrings(warnings);
          }
        });
    Map<String, ObjectNode> definitions = newFields.completeDefinitions(fields.keySet());
    definitions.forEach(
        (path, definition) -> {
          JsonFieldProfile field = fields.get(path);
          if (definition.path("type").asText().equals("date")
              && field != null
              && field.hasSlashedDates()) {
            definition.put("format", SLASHED_DATE_FORMAT);
          }
        });
    return definitions;
  }

  private static void addMixedField(
      String path,
      JsonFieldProfile field,
      FieldMappings mappings,
      NewFields newFields,
      Consumer<String> warnings) {
    String type = selectMixedType(path, field, mappings, warnings);
    if (type == null) {
      throw new IllegalArgumentException(
          field.describeValues() + ", " + Messages.OBJECT_CONFLICT + ". No row was written.");
    } else if (field.matchesTemplate(mappings)) {
      newFields.requireDecision(NewFields.TEMPLATE_REASON, path);
    } else if (type.equals("double") && field.hasQuotedTrailingZero()) {
      newFields.requireDecision(
          "have strings like \"1.10\", which can be numbers or versions", path);
    }
    newFields.addField(path, type, field.getSamples());
  }

  private static @Nullable String selectMixedType(
      String path, JsonFieldProfile field, FieldMappings mappings, Consumer<String> warnings) {
    // The server first matches an array of numbers as an object, for a geo_point template.
    if (mappings.predictDefinition(path, "object").path("type").asText().equals("geo_point")) {
      return "object";
    }
    String numberType = field.findNumberType();
    return numberType != null
            && mappings.predictDefinition(path, numberType).path("ignore_malformed").asBoolean()
        ? numberType
        : field.inferType(warnings);
  }

  private static boolean isNew(String path, FieldMappings mappings) {
    return mappings.findType(path) == null
        && mappings.findDynamicRule(path).equals("true")
        && !mappings.isBelowStaticTemplate(path);
  }

  /** Returns the type that the field has or will get, or null if it stays unmapped. */
  @Nullable String resolveType(String path, FieldMappings mappings) {
    JsonFieldProfile field = fields.get(path);
    if (field == null || !isNew(path, mappings)) {
      return mappings.findType(path);
    }
    String type = field.predictType(mappings);
    return type == null ? field.inferType(_ -> {}) : type;
  }

  /** Returns the format that each date field has or will get. */
  Map<String, FieldDateFormat> findDateFormats(FieldMappings mappings) {
    Map<String, FieldDateFormat> formats = new LinkedHashMap<>();
    for (String path : fields.keySet()) {
      if ("date".equals(resolveType(path, mappings))) {
        formats.put(path, resolveDateFormat(path, mappings));
      }
    }
    return formats;
  }

  private static FieldDateFormat resolveDateFormat(String path, FieldMappings mappings) {
    if (mappings.findType(path) != null) {
      return new FieldDateFormat(mappings.findDateFormat(path));
    }
    return new FieldDateFormat(
        Stream.of("long", "double", "string")
            .map(detectedType -> mappings.predictDefinition(path, detectedType).path("format"))
            .filter(JsonNode::isTextual)
            .map(JsonNode::asText)
            .findFirst()
            .orElse(null));
  }

  /**
   * Returns the fields whose type rejects or changes one of their values.
   *
   * @param hasOwnIds if so, the numbers that a date format rejects count too, because a resumed
   *     load that accepted their rows would write them after the later rows of their ids
   */
  ColumnTypes findColumnTypes(FieldMappings mappings, boolean hasOwnIds) {
    Map<String, ColumnTypes.Field> types = new LinkedHashMap<>();
    Map<String, ColumnTypes.Field> formerTypes = new LinkedHashMap<>();
    fields.forEach(
        (path, field) -> {
          String type = resolveType(path, mappings);
          if (type != null && field.isAffectedBy(type)) {
            formerTypes.put(path, new ColumnTypes.Field(path, type, null, null));
            String usedType = field.hasOnlyZeroDates() ? Column.NULL_TYPE : type;
            types.put(path, new ColumnTypes.Field(path, usedType, null, null));
          }
          if (hasOwnIds && "date".equals(type)) {
            List<String> numbers = field.listMisreadNumbers(resolveDateFormat(path, mappings));
            if (!numbers.isEmpty()) {
              types.put(path, new ColumnTypes.Field(path, "date", null, numbers.toString()));
            }
          }
        });
    return new ColumnTypes(types, List.of(formerTypes));
  }
}
