package io.cedarline.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hashes a document's values, whatever their types and the order of its fields: {@code "12.50"}
 * equals {@code 12.5}, {@code "TRUE"} equals {@code true}, and {@code "NA"} equals no value. A
 * time's zone offset is ignored, because release 0.2.0 dropped some. Equal hashes only show that a
 * row may repeat a document; see {@link ValueHashes}.
 */
final class DocumentHashes {
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d{1,40}(\\.\\d{1,40})?");
  private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false");
  private static final Pattern MISSING_VALUE = Pattern.compile("(?i)|null|nan|#?n/?a|\\\\n");
  private static final Pattern OFFSET_TIME =
      Pattern.compile("([-\\d]{10}T[:.\\d]+)(?:Z|[-+][:\\d]{5})");

  private DocumentHashes() {}

  static long hashDocument(JsonNode document) {
    return hashValue("", document);
  }

  private static long hashValue(String path, JsonNode value) {
    long sum = 0;
    if (value.isObject()) {
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        sum += hashValue(path + "." + field.getKey().toLowerCase(Locale.ROOT), field.getValue());
      }
    } else if (value.isArray()) {
      for (int i = 0; i < value.size(); i++) {
        sum += hashValue(path + "[" + i, value.get(i));
      }
    } else if (!MISSING_VALUE.matcher(value.asText()).matches()) {
      sum = DerivedIds.hashText(path + "\0" + normalizeScalar(value));
    }
    return sum;
  }

  /** Returns the text of a {@code value} that is no number. */
  static String normalizeNumber(JsonNode value) {
    String text = value.asText();
    try {
      return isNumber(value) ? new BigDecimal(text).stripTrailingZeros().toString() : text;
    } catch (ArithmeticException | NumberFormatException _) {
      // The exponent exceeds the range of an int.
      return text;
    }
  }

  private static boolean isNumber(JsonNode value) {
    return value.isNumber() || NUMBER.matcher(value.asText()).matches();
  }

  private static String normalizeScalar(JsonNode value) {
    if (isNumber(value)) {
      return normalizeNumber(value);
    }
    String text = value.asText();
    Matcher time = OFFSET_TIME.matcher(text);
    if (time.matches()) {
      return time.group(1);
    }
    return BOOLEAN.matcher(text).matches() ? text.toLowerCase(Locale.ROOT) : text;
  }
}
