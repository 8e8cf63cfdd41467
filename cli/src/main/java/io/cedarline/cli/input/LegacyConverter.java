package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts CSV rows as release 0.2.0 did, whose derived ids and key fingerprints depend on the
 * converted bytes. It recorded no column types, so there is a conversion for each likely state of
 * the mappings at that time. Immutable.
 */
final class LegacyConverter {
  private final List<Map<Integer, Column>> conversions;

  /** For each column: as text, as its inferred type, and as a whole number. */
  private final Map<Integer, List<Column>> alternativeColumns = new HashMap<>();

  private final Set<String> unmappedFields = new HashSet<>();
  private final Set<String> fieldsWithoutValues = new HashSet<>();

  /** The keys of {@code fields}, and {@code idColumn}, are indices into {@code profiles}. */
  LegacyConverter(
      Map<Integer, ColumnTypes.Field> fields,
      List<ColumnProfile> profiles,
      int idColumn,
      FieldMappings mappings) {
    Map<Integer, Column> withMappings = new LinkedHashMap<>();
    Map<Integer, Column> beforeTemplates = new LinkedHashMap<>();
    Map<Integer, Column> beforeMappings = new LinkedHashMap<>();
    fields.forEach(
        (index, field) -> {
          ColumnProfile profile = profiles.get(index);
          String inferredType = index == idColumn ? "keyword" : inferType(profile);
          String mappedType = mappings.findType(field.name());
          Column inferred = createColumn(field, inferredType, profile);
          Column mapped =
              mappedType == null || mappedType.equals(inferredType)
                  ? inferred
                  : createColumn(field, mappedType, profile);
          alternativeColumns.put(
              index,
              List.of(
                  createColumn(field, "text", profile),
                  inferred,
                  createColumn(field, "long", profile)));
          if (inferredType.equals(Column.NULL_TYPE)) {
            fieldsWithoutValues.add(field.name());
            inferred = mapped;
          }
          withMappings.put(index, mapped);
          beforeTemplates.put(
              index, mappings.acceptsNewField(field.name(), inferredType) ? mapped : inferred);
          beforeMappings.put(index, inferred);
          if (mappedType == null) {
            unmappedFields.add(field.name());
          }
        });
    conversions = Stream.of(withMappings, beforeTemplates, beforeMappings).distinct().toList();
  }

  private static String inferType(ColumnProfile profile) {
    return profile.getFirstValue() == null
        ? Column.NULL_TYPE
        : Objects.requireNonNull(profile.inferType(_ -> {}));
  }

  private static Column createColumn(ColumnTypes.Field field, String type, ColumnProfile profile) {
    try {
      return new Column(new ColumnTypes.Field(field.name(), type, field.geoPoint()), profile, true);
    } catch (IllegalArgumentException _) {
      // An ambiguous value stops a load, so this column can only have been loaded as text.
      return new Column(new ColumnTypes.Field(field.name(), "text", null), profile, true);
    }
  }

  List<String> convertRow(List<String> values, boolean omitsMappedMarkers) {
    return formatBodies(conversions, values, omitsMappedMarkers);
  }

  /** Converts a row with {@code columns}, but with each other type for {@code columnIndex}. */
  List<String> convertRetypedRow(
      List<String> values, Map<Integer, Column> columns, int columnIndex) {
    List<Map<Integer, Column>> retypedConversions = new ArrayList<>();
    for (Column alternative : alternativeColumns.getOrDefault(columnIndex, List.of())) {
      Map<Integer, Column> conversion = new LinkedHashMap<>(columns);
      conversion.put(columnIndex, alternative);
      retypedConversions.add(conversion);
    }
    return formatBodies(retypedConversions, values, true);
  }

  private List<String> formatBodies(
      List<Map<Integer, Column>> candidates, List<String> values, boolean omitsMappedMarkers) {
    List<ObjectNode> documents =
        candidates.stream()
            .map(columns -> convertCells(columns, values))
            .filter(Objects::nonNull)
            .toList();
    Set<String> bodies = new LinkedHashSet<>();
    documents.forEach(document -> bodies.add(document.toString()));
    for (ObjectNode document : documents) {
      // A column was omitted for as long as it had only null markers.
      List<String> markerFields = findMarkerFields(document);
      if (!markerFields.isEmpty()) {
        document.remove(markerFields.stream().filter(unmappedFields::contains).toList());
        bodies.add(document.toString());
        if (omitsMappedMarkers) {
          // Since 0.2.0, a column of only NA is text.
          bodies.add(
              document
                  .deepCopy()
                  .remove(
                      markerFields.stream()
                          .filter(name -> !document.path(name).asText().equals("NA"))
                          .toList())
                  .toString());
          document.remove(markerFields.stream().filter(fieldsWithoutValues::contains).toList());
          bodies.add(document.toString());
          bodies.add(document.remove(markerFields).toString());
        }
      }
    }
    return List.copyOf(bodies);
  }

  private static @Nullable ObjectNode convertCells(
      Map<Integer, Column> columns, List<String> values) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    return Column.putCells(columns, values, document) == null ? document : null;
  }

  private static List<String> findMarkerFields(ObjectNode document) {
    List<String> names = new ArrayList<>();
    document.forEachEntry(
        (name, value) -> {
          if (value.isTextual() && ColumnProfile.normalizeTypedValue(value.asText()) == null) {
            names.add(name);
          }
        });
    return names;
  }
}
