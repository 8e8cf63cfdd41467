package io.cedarline.cli.input;

import static io.cedarline.cli.input.JsonKind.BOOLEAN;
import static io.cedarline.cli.input.JsonKind.CODE;
import static io.cedarline.cli.input.JsonKind.DATE;
import static io.cedarline.cli.input.JsonKind.DECIMAL;
import static io.cedarline.cli.input.JsonKind.EMPTY_STRING;
import static io.cedarline.cli.input.JsonKind.INTEGER;
import static io.cedarline.cli.input.JsonKind.OBJECT;
import static io.cedarline.cli.input.JsonKind.QUOTED_DECIMAL;
import static io.cedarline.cli.input.JsonKind.QUOTED_INTEGER;
import static io.cedarline.cli.input.JsonKind.ZERO_DATE;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.SpellingTally.Example;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the values at one path of JSON documents say about its type. Read-only after the scan. */
final class JsonFieldProfile {
  /** Strings give only warnings and proposals, so a sample is enough. */
  private static final int SAMPLED_STRING_COUNT = 200;

  private static final int SAMPLED_NUMBERS_PER_LENGTH = 10;

  private final String path;
  private final Map<JsonKind, Long> counts = new EnumMap<>(JsonKind.class);
  private final Map<JsonKind, String> examples = new EnumMap<>(JsonKind.class);
  private final ColumnProfile strings;

  /**
   * The first numbers that a date format may misread, by their count of digits before the point.
   */
  private final Map<Integer, Set<String>> dateNumbers = new TreeMap<>();

  private int stringCount;
  private long slashedDateCount;
  private boolean hasQuotedTrailingZero;

  JsonFieldProfile(String path, InputOptions options) {
    this.path = path;
    strings = new ColumnProfile(path, options);
  }

  void addValue(JsonNode value, long line) {
    JsonKind kind = JsonKind.of(value);
    if (counts.merge(kind, 1L, Long::sum) == 1) {
      examples.put(kind, describeValue(value) + " on line " + line);
    }
    slashedDateCount += kind == DATE && value.asText().charAt("yyyy".length()) == '/' ? 1 : 0;
    hasQuotedTrailingZero |= kind == QUOTED_DECIMAL && value.asText().endsWith("0");
    if (Column.isNumeric(kind.getType())) {
      sampleDateNumber(value.asText());
    }
    if (value.isTextual() && stringCount < SAMPLED_STRING_COUNT) {
      stringCount++;
      strings.addValue(line, value.asText());
    }
  }

  private void sampleDateNumber(String number) {
    int digitCount = number.contains(".") ? number.indexOf('.') : number.length();
    if (dateNumbers.getOrDefault(digitCount, Set.of()).size() < SAMPLED_NUMBERS_PER_LENGTH
        && FieldDateFormat.mayMisreadJsonValue(number)) {
      dateNumbers.computeIfAbsent(digitCount, _ -> new TreeSet<>()).add(number);
    }
  }

  /** Returns the sampled numbers whose rows are rejected in a date field with {@code format}. */
  List<String> listMisreadNumbers(FieldDateFormat format) {
    return dateNumbers.values().stream()
        .flatMap(Set::stream)
        .filter(format::misreadsJsonValue)
        .toList();
  }

  boolean hasOnlyZeroDates() {
    return counts.keySet().equals(Set.of(ZERO_DATE));
  }

  private String describeValue(JsonNode value) {
    if (value.isObject()) {
      return value.isEmpty() ? "{}" : "the child [" + path + "." + value.fieldNames().next() + "]";
    }
    return value.isTextual() ? Messages.quoteValue(value.asText()) : value.asText();
  }

  private long countValues(JsonKind... kinds) {
    return Arrays.stream(kinds).mapToLong(kind -> counts.getOrDefault(kind, 0L)).sum();
  }

  /** Zero dates are missing values if the field has dates, or nothing else. */
  private Stream<JsonKind> streamKinds() {
    boolean omitsZeroDates = counts.containsKey(DATE) || counts.size() == 1;
    return counts.keySet().stream().filter(kind -> kind != ZERO_DATE || !omitsZeroDates);
  }

  private boolean isPrevailing(JsonKind... kinds) {
    return ColumnProfile.isPrevailing(
        countValues(kinds), countValues(streamKinds().toArray(JsonKind[]::new)));
  }

  boolean isAffectedBy(String type) {
    return counts.keySet().stream().anyMatch(kind -> JsonConverter.affects(type, kind));
  }

  /** Returns whether most dates are written as yyyy/MM/dd, which the default format refuses. */
  boolean hasSlashedDates() {
    return slashedDateCount > countValues(DATE) / 2;
  }

  /** Returns whether a string such as "1.10" occurs, which can be a price or a version. */
  boolean hasQuotedTrailingZero() {
    return hasQuotedTrailingZero;
  }

  List<String> getSamples() {
    return strings.getSamples();
  }

  /** Returns the type that dynamic mapping gives the field, unless its first value would matter. */
  @Nullable String predictType(FieldMappings mappings) {
    if ((stringCount > 0 && !mappings.getCustomDateFormats().isEmpty())
        || (counts.containsKey(CODE) && mappings.detectsNumbers())) {
      return null;
    }
    List<JsonNode> definitions =
        streamKinds()
            .map(kind -> mappings.predictDefinition(path, kind.detectType(mappings)))
            .distinct()
            .toList();
    return switch (definitions.size()) {
      case 0 -> Column.NULL_TYPE;
      case 1 -> definitions.getFirst().path("type").asText();
      default -> null;
    };
  }

  boolean matchesTemplate(FieldMappings mappings) {
    return streamKinds()
        .anyMatch(
            kind ->
                mappings.applyTemplate(path, kind.detectType(mappings), kind.getType()) != null);
  }

  /** Returns the type that holds the field's numbers, if it has any. */
  @Nullable String findNumberType() {
    if (countValues(DECIMAL, QUOTED_DECIMAL) > 0) {
      return "double";
    }
    return countValues(INTEGER, QUOTED_INTEGER) > 0 ? "long" : null;
  }

  /** Returns the type that holds nearly all values, or null for a mix of objects and values. */
  @Nullable String inferType(Consumer<String> warnings) {
    for (JsonKind kind : List.of(OBJECT, BOOLEAN, DATE)) {
      if (isPrevailing(kind)) {
        return kind.getType();
      }
    }
    String numberType = findNumberType();
    if (numberType != null
        && !counts.containsKey(CODE)
        && isPrevailing(INTEGER, DECIMAL, QUOTED_INTEGER, QUOTED_DECIMAL, EMPTY_STRING)) {
      return numberType;
    }
    if (counts.containsKey(OBJECT)
        && !isPrevailing(streamKinds().filter(kind -> kind != OBJECT).toArray(JsonKind[]::new))) {
      return null;
    }
    if (streamKinds().map(JsonKind::getType).distinct().count() > 1) {
      warnings.accept(
          describeValues()
              + ", so it is loaded as text; to reject the rows of other types instead, give its"
              + " type with --mappings");
    }
    return "text";
  }

  String describeValues() {
    return streamKinds()
        .map(examples::get)
        .collect(Collectors.joining(" and ", "field [" + path + "] has ", ""));
  }

  /** Warns about strings that dynamic mapping makes text, although they look like another type. */
  void checkStrings(Consumer<String> warnings) {
    Example example = strings.getFirstValue();
    String type = strings.inferType(_ -> {});
    if (example != null && !"text".equals(type) && !counts.containsKey(DATE)) {
      warnings.accept(
          "line %d: field [%s] has the string %s, so it is loaded as text; to load it as a %s, give its type%s with --mappings"
              .formatted(
                  example.line(),
                  path,
                  Messages.quoteValue(example.text()),
                  type,
                  "date".equals(type) ? " and format" : ""));
    }
  }
}
