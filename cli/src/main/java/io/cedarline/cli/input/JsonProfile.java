package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.SpellingTally.Example;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds the fields of JSON documents that dynamic mapping would misread. One thread owns it. */
final class JsonProfile {
  /** The default of {@code index.mapping.total_fields.limit}. */
  private static final int MAX_FIELD_COUNT = 1000;

  /** Strings give warnings only, so a sample is enough. */
  private static final int SAMPLED_DOCUMENT_COUNT = 1000;

  /** The dates that dynamic mapping detects by itself. */
  private static final Pattern DYNAMIC_DATE =
      Pattern.compile("\\d{4}(-\\d\\d-\\d\\d(T.*)?|/\\d\\d/\\d\\d.*)");

  /** The strings that a numeric field accepts. */
  private static final Pattern COERCIBLE_STRING = Pattern.compile("(-?\\d++(\\.\\d++)?)?");

  private final InputOptions options;
  private final Set<String> integerFields = new HashSet<>();
  private final Set<String> decimalFields = new LinkedHashSet<>();
  private final Map<String, ColumnProfile> stringFields = new LinkedHashMap<>();
  private final Map<String, Long> textCounts = new HashMap<>();
  private final Map<String, Long> numberCounts = new HashMap<>();
  private long documentCount;

  JsonProfile(InputOptions options) {
    this.options = options;
  }

  void addDocument(JsonNode document, long line) {
    documentCount++;
    document.forEachEntry((name, value) -> addValue(name, value, line));
  }

  private void addValue(String path, JsonNode value, long line) {
    if (value.isObject()) {
      value.forEachEntry((name, child) -> addValue(path + "." + name, child, line));
    } else if (value.isArray()) {
      value.forEach(element -> addValue(path, element, line));
    } else if (value.isNumber()) {
      Set<String> fields = value.isIntegralNumber() ? integerFields : decimalFields;
      if (fields.size() < MAX_FIELD_COUNT) {
        fields.add(path);
      }
      countValue(numberCounts, path);
    } else if (value.isTextual()) {
      addString(path, value.asText(), line);
    }
  }

  private void addString(String path, String text, long line) {
    if (!COERCIBLE_STRING.matcher(text).matches()) {
      countValue(textCounts, path);
    }
    if (documentCount <= SAMPLED_DOCUMENT_COUNT && stringFields.size() < MAX_FIELD_COUNT) {
      stringFields
          .computeIfAbsent(path, _ -> new ColumnProfile(path, options, true))
          .addValue(line, text);
    }
  }

  private static void countValue(Map<String, Long> counts, String path) {
    if (counts.size() < MAX_FIELD_COUNT || counts.containsKey(path)) {
      counts.merge(path, 1L, Long::sum);
    }
  }

  /**
   * A field with 20 and 19.99 is mapped now; a {@code long} from the first would truncate the
   * other.
   */
  Map<String, String> resolveFields(FieldMappings mappings, Consumer<String> warnings) {
    stringFields.forEach(
        (path, profile) -> {
          if (mappings.findType(path) == null
              && !path.equals(options.idField)
              && !path.equals(Row.ID)) {
            checkStrings(path, profile, warnings);
          }
        });
    Map<String, String> newFields = new LinkedHashMap<>();
    for (String path : decimalFields) {
      if (!integerFields.contains(path)
          || mappings.findType(path) != null
          || !mappings.acceptsNewField(path, "double")) {
        continue;
      }
      long textCount = textCounts.getOrDefault(path, 0L);
      if (isNumeric(path)) {
        newFields.put(path, "double");
      } else if (mappings.acceptsNewField(path, "text")) {
        newFields.put(path, "text");
        warnings.accept(
            "field [%s] has numbers and %d strings, so it is loaded as text; to reject the strings instead, give its type with --mappings"
                .formatted(path, textCount));
      } else {
        warnings.accept(
            "field [%s] has numbers and %d strings, so its first value decides its type; give the type with --mappings"
                .formatted(path, textCount));
      }
    }
    return newFields;
  }

  private boolean isNumeric(String path) {
    long textCount = textCounts.getOrDefault(path, 0L);
    return ColumnProfile.toleratesMisfits(
        textCount, textCount + numberCounts.getOrDefault(path, 0L));
  }

  Map<String, JsonNode> defineDecimalFields(FieldMappings mappings) {
    Set<String> nonNumericPaths = new HashSet<>(stringFields.keySet());
    nonNumericPaths.addAll(textCounts.keySet());
    nonNumericPaths.removeIf(
        path ->
            decimalFields.contains(path)
                && integerFields.contains(path)
                && isNumeric(path)
                && mappings.hasNumericType(path));
    return mappings.defineDecimalFields(decimalFields, integerFields, nonNumericPaths);
  }

  private static void checkStrings(String path, ColumnProfile profile, Consumer<String> warnings) {
    Example example = profile.getFirstValue();
    String type = profile.inferType(_ -> {});
    boolean isDetected = example != null && DYNAMIC_DATE.matcher(example.text()).matches();
    if (example != null && !"text".equals(type) && !isDetected) {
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
