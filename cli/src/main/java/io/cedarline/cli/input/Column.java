package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the cells of one CSV column to one field. Immutable. */
final class Column {
  /** The type of a column that has only null markers. It accepts no value. */
  static final String NULL_TYPE = "null";

  /**
   * A double whose whole values are sent with a fraction, so that they select the same template.
   */
  static final String FRACTION_TYPE = "fraction";

  static final Set<String> INTEGER_TYPES = Set.of("long", "integer", "short", "byte");
  static final Set<String> DECIMAL_TYPES =
      Set.of("double", "float", "half_float", "scaled_float", FRACTION_TYPE);

  /** A shorter number is more likely a spreadsheet's day count, or seconds. */
  private static final Pattern EPOCH_MILLIS = Pattern.compile("\\d{12,13}");

  /** {@code yyyyMMddHHmm}, which as epoch milliseconds would be in 1976. */
  private static final Pattern COMPACT_TIMESTAMP =
      Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])[0-3]\\d[0-2]\\d[0-5]\\d");

  private final String field;
  private final @Nullable String geoPoint;
  private final @Nullable ValueParser parser;
  private final String expectation;
  private final boolean needsFraction;

  Column(ColumnTypes.Field target, ColumnProfile profile) {
    field = target.name();
    geoPoint = target.geoPoint();
    String type = target.type();
    needsFraction = type.equals(FRACTION_TYPE);
    if (INTEGER_TYPES.contains(type)) {
      parser = restrictToIntegers(profile.selectNumberSpelling());
      expectation = "a whole number, without a unit";
    } else if (DECIMAL_TYPES.contains(type)) {
      parser = profile.selectNumberSpelling();
      expectation = "a number, without a unit and with the column's decimal separator";
    } else if (type.equals("date")) {
      parser =
          ValueParser.combine(
              List.of(profile.selectDateSpelling(), DateStyle.ISO, Column::parseEpochMillis));
      expectation = "a date such as 2024-01-31, or one that matches --date-format";
    } else if (type.equals("boolean")) {
      parser = ValueParser.combine(List.of(BooleanStyle.values()));
      expectation = "true, false, yes, no, 1 or 0";
    } else if (type.equals(NULL_TYPE)) {
      parser = _ -> null;
      expectation = "no value";
    } else {
      parser = null;
      expectation = "text";
    }
  }

  private static ValueParser restrictToIntegers(ValueParser numbers) {
    return text -> {
      JsonNode number = numbers.parseValue(text);
      return number != null && number.isIntegralNumber() ? number : null;
    };
  }

  private static @Nullable JsonNode parseEpochMillis(String text) {
    return EPOCH_MILLIS.matcher(text).matches() && !COMPACT_TIMESTAMP.matcher(text).matches()
        ? LongNode.valueOf(Long.parseLong(text))
        : null;
  }

  /** Adds a row's cells, by their index. Returns why one is invalid, or null. */
  static @Nullable String putCells(
      Map<Integer, Column> columns, List<String> values, ObjectNode document) {
    for (Map.Entry<Integer, Column> column : columns.entrySet()) {
      String problem = column.getValue().putCell(values.get(column.getKey()), document);
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  void addFraction(ObjectNode document) {
    if (needsFraction && document.path(field).isIntegralNumber()) {
      document.putRawValue(field, new RawValue(document.path(field).asText() + ".0"));
    }
  }

  /** Adds the cell to {@code document} unless it is empty. Returns why it is invalid, or null. */
  private @Nullable String putCell(String cell, ObjectNode document) {
    if (parser == null) {
      if (!cell.isEmpty()) {
        document.put(field, cell);
      }
      return null;
    }
    String text = ColumnProfile.normalizeTypedValue(cell);
    if (text == null) {
      return null;
    }
    JsonNode value = parser.parseValue(text);
    if (value == null) {
      return "column [%s] has %s, expected %s; correct the value, or map the column as text with --mappings"
          .formatted(field, Messages.quoteValue(cell), expectation);
    }
    if (geoPoint == null) {
      document.set(field, value);
    } else {
      document.withObjectProperty(geoPoint).set(field.substring(geoPoint.length() + 1), value);
    }
    return null;
  }
}
