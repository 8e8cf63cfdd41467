package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.CsvReader.Cells;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides the field and the type of each column of a CSV file, and converts the cells by them. */
final class CsvColumns {
  private static final String LIST_REASON =
      "have values like \"10,20\", which can be numbers or lists because another column has a"
          + " decimal point";

  private static final String ADDRESS_REASON =
      "have values like \"192.168.100.101\", which can be IP addresses or numbers";

  private static final String ROUNDING_REASON =
      "have values like \"4.00638E+12\", which can be numbers of the type [double], or codes that a"
          + " spreadsheet has rounded and that the type [long] rejects";

  /** The only types for which release 0.4.0 kept null markers. */
  private static final Set<String> FORMER_TEXT_TYPES =
      Set.of("text", "keyword", "binary", "object");

  private final InputOptions options;
  private final Cells header;
  private final int idColumn;
  private final List<ColumnProfile> profiles;
  private final @Nullable NumberStyle fileStyle;
  private final boolean defaultsToPoint;
  private final String delimiter;
  private final SpellingOption<String> declaredTypes;
  private final Map<Integer, Column> columns = new LinkedHashMap<>();

  /** The {@code profiles} are complete. */
  CsvColumns(
      InputOptions options,
      Cells header,
      int idColumn,
      List<ColumnProfile> profiles,
      String delimiter) {
    this.options = options;
    this.header = header;
    this.idColumn = idColumn;
    this.profiles = profiles;
    this.delimiter = delimiter;
    SpellingOption<NumberStyle> styles = options.parseNumberStyles();
    styles.checkColumns(header);
    options.parseDatePatterns().checkColumns(header);
    declaredTypes = options.parseColumnTypes();
    declaredTypes.checkColumns(header);
    // In a file with both separators, only a column's own values or option decide its numbers.
    NumberStyle style = styles.fileValue();
    fileStyle =
        style == null || styles.columnValues().containsValue(style.getOpposite()) ? null : style;
    // Where the comma separates decimals, most spreadsheets use another delimiter.
    defaultsToPoint =
        delimiter.equals(",")
            && style == null
            && !styles.columnValues().containsValue(NumberStyle.COMMA)
            && profiles.stream().noneMatch(ColumnProfile::provesDecimalComma);
  }

  /** Returns the fields by column index. */
  private Map<Integer, ColumnTypes.Field> findFields(
      FieldMappings mappings, Consumer<String> warnings) {
    Map<Integer, ColumnTypes.Field> fields = new LinkedHashMap<>();
    for (int i = 0; i < profiles.size(); i++) {
      String name = header.values().get(i);
      ColumnProfile profile = profiles.get(i);
      if ((name.equals(Row.ID) && i == idColumn)
          || (name.isEmpty() && profile.getFirstValue() == null)) {
        continue;
      }
      String path = resolvePath(name, mappings);
      String type = mappings.findType(path);
      if (type == null) {
        type = i == idColumn ? "keyword" : declaredTypes.findValue(name);
      }
      if (type == null) {
        type = profile.inferType(warnings);
      }
      // A column without values has only markers such as n/a, which any typed column omits.
      fields.put(
          i,
          new ColumnTypes.Field(
              path,
              Column.findConversionType(Objects.requireNonNullElse(type, Column.NULL_TYPE)),
              mappings.findGeoPoint(path),
              mappings.findDateFormat(path)));
    }
    return fields;
  }

  private String resolvePath(String columnName, FieldMappings mappings) {
    // Data frames are saved with their row labels in a first column that has no name.
    String path = mappings.resolveName(columnName.isEmpty() ? "column_1" : columnName);
    return header.values().contains(path) && !columnName.isEmpty() ? columnName : path;
  }

  /** See {@link RowSource#findColumnTypes}. */
  ColumnTypes findColumnTypes(FieldMappings mappings) {
    Map<String, ColumnTypes.Field> fields = new LinkedHashMap<>();
    Map<String, ColumnTypes.Field> usedFields = new LinkedHashMap<>();
    Map<String, ColumnTypes.Field> formerlyUsedFields = new LinkedHashMap<>();
    findFields(mappings, _ -> {})
        .forEach(
            (i, field) -> {
              String name = header.values().get(i);
              // Stored digests hash the mapped type, and not the type whose conversion it shares.
              String type =
                  Objects.requireNonNullElse(mappings.findType(field.name()), field.type());
              ColumnTypes.Field mappedField =
                  new ColumnTypes.Field(field.name(), type, field.geoPoint(), field.format());
              fields.put(name, mappedField);
              if (!profiles.get(i).isEmptyAs(field.type())) {
                usedFields.put(name, mappedField);
              }
              if (!profiles
                  .get(i)
                  .isEmptyAs(FORMER_TEXT_TYPES.contains(type) ? type : Column.NULL_TYPE)) {
                formerlyUsedFields.put(name, mappedField);
              }
            });
    // Release 0.3.0 covered the empty columns too.
    return new ColumnTypes(usedFields, List.of(fields, formerlyUsedFields));
  }

  /** Returns the fields, by column index, whose conversion differs from that of release 0.4.0. */
  private Map<Integer, ColumnTypes.Field> findReinterpretedFields(FieldMappings mappings) {
    Map<Integer, ColumnTypes.Field> fields = findFields(mappings, _ -> {});
    fields
        .entrySet()
        .removeIf(
            entry -> !isReinterpreted(entry.getValue(), profiles.get(entry.getKey()), mappings));
    return fields;
  }

  /**
   * Release 0.4.0 applied no option to a date with a format. It sent each type for which it had no
   * conversion, including {@code rank_feature}, as text without null markers and in NFKC.
   */
  private static boolean isReinterpreted(
      ColumnTypes.Field field, ColumnProfile profile, FieldMappings mappings) {
    if (field.format() != null) {
      return profile.getDates().hasColumnPattern() || profile.getDates().matchesCustomStyle();
    }
    String mappedType = mappings.findType(field.name());
    return mappedType != null
        && Column.isText(mappedType)
        && !FORMER_TEXT_TYPES.contains(mappedType)
        && !profile.isEmptyAs(field.type());
  }

  /** See {@link RowSource#listReinterpretedColumns}. */
  List<String> listReinterpretedColumns(FieldMappings mappings) {
    return findReinterpretedFields(mappings).keySet().stream().map(header.values()::get).toList();
  }

  /** See {@link RowSource#useFormerConversion}. */
  void useFormerConversion(FieldMappings mappings) {
    findReinterpretedFields(mappings)
        .forEach((i, field) -> columns.put(i, Column.createUnconverted(field)));
  }

  /** See {@link RowSource#resolveFields}. */
  Map<String, ObjectNode> resolveFields(FieldMappings mappings, Consumer<String> warnings) {
    Map<Integer, ColumnTypes.Field> fields = findFields(mappings, warnings);
    Map<String, String> namesByPath = findQuotedNames(fields);
    NewFields newFields = new NewFields(mappings);
    fields.forEach(
        (i, field) -> {
          if (profiles.get(i).getFirstValue() != null) {
            checkStructure(field.name(), namesByPath, mappings);
          }
          if (mappings.findType(field.name()) == null && namesByPath.containsKey(field.name())) {
            newFields.addField(field.name(), field.type(), profiles.get(i).getSamples());
            String reason = findDecisionReason(field.type(), profiles.get(i));
            if (reason != null && !mappings.findDynamicRule(field.name()).equals("false")) {
              newFields.requireDecision(reason, field.name());
            }
          }
        });
    Map<String, ObjectNode> definitions = newFields.completeDefinitions(namesByPath.keySet());
    checkColumnOptions(fields);
    checkFileStyle(fields);
    fields.forEach((i, field) -> columns.put(i, createColumn(field, profiles.get(i), mappings)));
    checkLists(fields, mappings);
    String datePattern = options.parseDatePatterns().fileValue();
    if (datePattern != null
        && profiles.stream().noneMatch(profile -> profile.getDates().matchesCustomStyle())) {
      warnings.accept(
          "no column matches --date-format '%s', so it has no effect; hh needs the AM/PM marker a, unlike HH, and a time zone must be unambiguous"
              .formatted(datePattern));
    }
    return definitions;
  }

  /** A conversion that release 0.4.0 lacked must not refuse a load that this release continues. */
  private Column createColumn(
      ColumnTypes.Field field, ColumnProfile profile, FieldMappings mappings) {
    try {
      return new Column(field, profile, fileStyle, defaultsToPoint, options);
    } catch (IllegalArgumentException e) {
      if (!isReinterpreted(field, profile, mappings)) {
        throw e;
      }
      options.reportAmbiguity(e);
      return Column.createUnconverted(field);
    }
  }

  /** Reports an option that names a column with values that it would not convert. */
  private void checkColumnOptions(Map<Integer, ColumnTypes.Field> fields) {
    for (int i = 0; i < profiles.size(); i++) {
      ColumnProfile profile = profiles.get(i);
      String type = fields.containsKey(i) ? fields.get(i).type() : "keyword";
      boolean ignoresSeparator = profile.hasDeclaredNumberStyle() && !Column.isNumeric(type);
      boolean ignoresPattern = profile.getDates().hasColumnPattern() && !type.equals("date");
      if ((ignoresSeparator || ignoresPattern) && profile.getFirstValue() != null) {
        options.reportAmbiguity(
            Messages.createFileError(
                header.line(),
                "%s names column [%s], which is loaded as [%s]; correct or remove the option, or give the field another type"
                    .formatted(
                        ignoresSeparator ? NumberStyle.OPTION : DateStyle.OPTION,
                        header.values().get(i),
                        type)));
      }
    }
  }

  /** An option for the whole file may be meant for a mileage of 45.000, and not for a latitude. */
  private void checkFileStyle(Map<Integer, ColumnTypes.Field> fields) {
    List<String> names =
        fields.keySet().stream()
            .filter(i -> Column.isNumeric(Objects.requireNonNull(fields.get(i)).type()))
            .filter(i -> profiles.get(i).hasUnprovenThousandsPoint())
            .map(header.values()::get)
            .toList();
    if (fileStyle == NumberStyle.COMMA && names.size() > 1) {
      options.reportAmbiguity(
          Messages.createFileError(
              header.line(),
              "the columns %s have only numbers like \"13.405\", which do not show that the option for the whole file fits each; pass an option for each column, as in %s or %s"
                  .formatted(
                      names,
                      NumberStyle.COMMA.describeOption(names.getFirst()),
                      NumberStyle.POINT.describeOption(names.getLast()))));
    }
  }

  /** Reports a new column's "10,20" if nothing in the file shows that it is a number. */
  private void checkLists(Map<Integer, ColumnTypes.Field> fields, FieldMappings mappings) {
    if (delimiter.equals(";")
        || options.parseNumberStyles().fileValue() != null
        || profiles.stream().anyMatch(ColumnProfile::rulesOutLists)) {
      return;
    }
    fields.forEach(
        (i, field) -> {
          if (mappings.findType(field.name()) == null
              && field.type().equals("double")
              && profiles.get(i).provesDecimalComma()
              && !profiles.get(i).provesDecimalPoint()) {
            options.reportAmbiguity(profiles.get(i).createListError());
          }
        });
  }

  /**
   * Returns the options that make any subset of the rows read its ambiguous values as the whole
   * file does.
   */
  List<String> listInferredOptions(FieldMappings mappings) {
    boolean hasOnlyPoints =
        defaultsToPoint
            && profiles.stream()
                .noneMatch(
                    profile ->
                        profile.hasComma()
                            || profile.findInferredNumberStyle(true) == NumberStyle.COMMA);
    List<String> arguments = new ArrayList<>();
    Map<Integer, ColumnTypes.Field> fields = findFields(mappings, _ -> {});
    // A subset may lack the values by which these columns pass checkFileStyle.
    List<Integer> groupedColumns =
        fields.keySet().stream()
            .filter(i -> Column.isNumeric(Objects.requireNonNull(fields.get(i)).type()))
            .filter(i -> profiles.get(i).hasAmbiguousThousandsPoint())
            .toList();
    fields.forEach(
        (i, field) -> {
          String name = header.values().get(i);
          Spelling spelling = null;
          if (fileStyle == NumberStyle.COMMA
              && groupedColumns.size() > 1
              && groupedColumns.contains(i)) {
            spelling = fileStyle;
          } else if (Column.isNumeric(field.type()) && fileStyle == null && !hasOnlyPoints) {
            spelling = profiles.get(i).findSubsetNumberStyle(defaultsToPoint);
          } else if (field.type().equals("date") && field.format() == null) {
            spelling = profiles.get(i).getDates().findInferredSpelling();
          }
          if (spelling != null) {
            arguments.add(spelling.describeOption(name));
          }
          if (i != idColumn
              && declaredTypes.findValue(name) == null
              && staysUnmapped(field, mappings)) {
            // A corrected value with a fraction would have made the whole column a double.
            String type = field.type().equals("long") ? "double" : field.type();
            arguments.add(SpellingOption.formatArgument(declaredTypes.name(), name, type));
          }
        });
    return arguments;
  }

  /** Returns whether {@code field} has an inferred type that the index does not store. */
  private static boolean staysUnmapped(ColumnTypes.Field field, FieldMappings mappings) {
    return mappings.findType(field.name()) == null
        && !field.type().equals(Column.NULL_TYPE)
        && mappings.findDynamicRule(field.name()).equals("false");
  }

  /** Returns why the values do not show whether {@code inferredType} is correct, if they do not. */
  private @Nullable String findDecisionReason(String inferredType, ColumnProfile profile) {
    if (inferredType.equals("long") && profile.hasRoundedInteger()) {
      return ROUNDING_REASON;
    } else if (inferredType.equals("text")
        && profile.mayHoldAddresses()
        && profile.hasPrevailingNumbers()) {
      return ADDRESS_REASON;
    }
    return inferredType.equals("double") && mayHoldLists(profile) ? LIST_REASON : null;
  }

  /** Semicolons as delimiters are evidence of a decimal comma, whatever other columns have. */
  private boolean mayHoldLists(ColumnProfile profile) {
    return !delimiter.equals(";")
        && !profile.hasDeclaredNumberStyle()
        && options.parseNumberStyles().fileValue() == null
        && profile.provesDecimalComma()
        && !profile.provesDecimalPoint()
        && profiles.stream().anyMatch(ColumnProfile::provesDecimalPoint);
  }

  /** Returns the name of each column with values, by its path. Throws if two share a path. */
  private Map<String, String> findQuotedNames(Map<Integer, ColumnTypes.Field> fields) {
    Map<String, String> namesByPath = new LinkedHashMap<>();
    fields.forEach(
        (i, field) -> {
          String name = Messages.quoteValue(header.values().get(i));
          String otherName =
              field.type().equals(Column.NULL_TYPE) ? null : namesByPath.put(field.name(), name);
          if (otherName != null) {
            throw Messages.createFileError(
                header.line(),
                "columns %s and %s both fill field [%s]; rename one"
                    .formatted(otherName, name, field.name()));
          }
        });
    return namesByPath;
  }

  /** Throws if the column's field, or one of its parents, would be both a value and an object. */
  private void checkStructure(
      String path, Map<String, String> namesByPath, FieldMappings mappings) {
    String name = namesByPath.get(path);
    if (mappings.findDefinition(path) instanceof ObjectNode definition
        && FieldMappings.isEnabledObject(definition)) {
      List<String> children =
          definition
              .path("properties")
              .propertyStream()
              .map(child -> path + "." + child.getKey())
              .toList();
      throw createConflict(
          "column %s is mapped as an object with the fields %s".formatted(name, children));
    }
    for (String parentPath : FieldMappings.listParentPaths(path)) {
      String type = mappings.findType(parentPath);
      if (type == null
          ? mappings.findDynamicRule(parentPath).equals("false")
          : FieldMappings.isObjectType(type)) {
        continue;
      }
      if (namesByPath.containsKey(parentPath)) {
        throw createConflict(
            "column %s is a child of column %s".formatted(name, namesByPath.get(parentPath)));
      } else if (type != null && !parentPath.equals(mappings.findGeoPoint(path))) {
        throw createConflict(
            "column %s is a child of the [%s] field [%s]".formatted(name, type, parentPath));
      }
    }
  }

  private IllegalArgumentException createConflict(String problem) {
    return Messages.createFileError(header.line(), problem + ", " + Messages.OBJECT_CONFLICT);
  }

  /**
   * Returns the document of a record. It follows {@link #resolveFields}.
   *
   * @throws InvalidValueException if a cell does not fit its column's type
   */
  ObjectNode convertCells(List<String> values) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    columns.forEach((i, column) -> column.putCell(values.get(i), document));
    return document;
  }
}
