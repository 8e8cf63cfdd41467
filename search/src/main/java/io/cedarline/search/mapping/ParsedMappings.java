package io.cedarline.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.ErrorType;
import io.cedarline.search.mapping.MappingNode.FieldMapping;
import io.cedarline.search.mapping.MappingNode.ObjectMapping;
import io.cedarline.search.parse.JsonOptions;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A whole {@code mappings} object.
 *
 * @param fields the leaf fields and multi-fields by path
 */
record ParsedMappings(
    ObjectMapping root,
    DynamicRules dynamicRules,
    NavigableMap<String, FieldType> fields,
    NestedPaths nestedPaths) {

  static ParsedMappings parse(JsonNode canonicalMappings, MappingParser parser) {
    JsonOptions parameters =
        new JsonOptions("mappings", canonicalMappings, ErrorType.MAPPER_PARSING);
    ObjectMapping root = parser.parseObject("", null, parameters);
    DynamicRules dynamicRules = new DynamicRules(parameters);
    // The contents of _meta are the user's; they are only stored.
    var _ = parameters.getEntries("_meta");
    for (var entry : parameters.getEntries("_source")) {
      if (!entry.getKey().equals("enabled") || !entry.getValue().asBoolean()) {
        throw parameters.createError("[_source] supports only {\"enabled\": true}");
      }
    }
    parameters.rejectUnreadKeys();
    NavigableMap<String, FieldType> fields = new TreeMap<>();
    addFields(root, fields);
    return new ParsedMappings(root, dynamicRules, fields, new NestedPaths(root));
  }

  private static void addFields(MappingNode node, NavigableMap<String, FieldType> fields) {
    switch (node) {
      case ObjectMapping object ->
          object.children().values().forEach(child -> addFields(child, fields));
      case FieldMapping field -> {
        fields.put(field.type().getName(), field.type());
        field.multiFields().forEach(type -> fields.put(type.getName(), type));
      }
    }
  }
}
