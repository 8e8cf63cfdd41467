package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.FieldMappings;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * A hash of 128 bits of a document's values, as the types of their fields compare them. {@code
 * "12.50"} equals {@code 12.5} in a numeric field, but not in a keyword. An empty string equals no
 * value, because CSV has one spelling for both. One thread owns it.
 */
final class ValueHashes {
  private static final Set<String> TEXT_TYPES = Set.of("text", "keyword");

  /** The digits of a time after its milliseconds, without trailing zeros. */
  private static final Pattern SUBMILLISECONDS =
      Pattern.compile("(?:\\d{12}[.,]|(?::\\d\\d|\\d{5})[.,]\\d{3})(\\d*[1-9])");

  private final FieldMappings mappings;
  private long firstHalf;
  private long secondHalf;
  private boolean hasRetypedValue;

  ValueHashes(JsonNode document, FieldMappings mappings) {
    this.mappings = mappings;
    addValue("", "", document);
  }

  long getFirstHalf() {
    return firstHalf;
  }

  long getSecondHalf() {
    return secondHalf;
  }

  /** Returns whether a text field has a number or a boolean, as after a change of its type. */
  boolean hasRetypedValue() {
    return hasRetypedValue;
  }

  /** {@code location} is {@code path} with the indices of arrays. */
  private void addValue(String path, String location, JsonNode value) {
    if (value.isObject()) {
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        String name = field.getKey();
        addValue(
            path.isEmpty() ? name : path + "." + name, location + "." + name, field.getValue());
      }
    } else if (value.isArray()) {
      for (int i = 0; i < value.size(); i++) {
        addValue(path, location + "[" + i, value.get(i));
      }
    } else if (!value.isNull() && !value.asText().isEmpty()) {
      String type = Objects.requireNonNullElse(mappings.findType(path), "");
      hasRetypedValue |= TEXT_TYPES.contains(type) && !value.isTextual();
      String text =
          type.equals("date") ? normalizeTime(path, value.asText()) : normalizeScalar(type, value);
      long[] hash = MurmurHash3.hash128x64((location + "\0" + text).getBytes(UTF_8));
      firstHalf += hash[0];
      secondHalf += hash[1];
    }
  }

  private static String normalizeScalar(String type, JsonNode value) {
    if (FieldMappings.isNumericType(type) || (value.isNumber() && !TEXT_TYPES.contains(type))) {
      return DocumentHashes.normalizeNumber(value);
    }
    return type.equals("boolean") ? value.asText().toLowerCase(Locale.ROOT) : value.asText();
  }

  /** Times that differ by less than the field's precision of a millisecond stay distinct. */
  private String normalizeTime(String path, String text) {
    OptionalLong millis = mappings.tryParseDate(path, text);
    if (millis.isEmpty()) {
      return text;
    }
    Matcher fraction = SUBMILLISECONDS.matcher(text);
    return millis.getAsLong() + "ms" + (fraction.find() ? fraction.group(1) : "");
  }
}
