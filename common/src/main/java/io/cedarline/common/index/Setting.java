package io.cedarline.common.index;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.TimeValues;
import io.cedarline.common.text.ByteSizes;
import java.time.Duration;
import java.util.function.BiFunction;

/**
 * One index setting.
 *
 * @param parser receives the key and the value's text, and throws if the value is invalid
 */
record Setting<T>(
    String key, String defaultText, Mutability mutability, BiFunction<String, String, T> parser) {

  /** When a setting may change. */
  enum Mutability {
    FIXED,
    DYNAMIC
  }

  /** Returns this setting's value in {@code flatSettings}, or its default. */
  T read(JsonNode flatSettings) {
    JsonNode value = flatSettings.get(key);
    if (value != null && !value.isTextual()) {
      throw createError(key, value.toString(), "a single value");
    }
    return parser.apply(key, value == null ? defaultText : value.asText());
  }

  static Setting<Integer> ofInteger(
      String key, int defaultValue, int minimum, int maximum, Mutability mutability) {
    return new Setting<>(
        key,
        Integer.toString(defaultValue),
        mutability,
        (name, text) -> {
          long value = text.matches("-?\\d{1,10}") ? Long.parseLong(text) : Long.MIN_VALUE;
          if (value < minimum || value > maximum) {
            throw createError(name, text, "an integer from " + minimum + " to " + maximum);
          }
          return (int) value;
        });
  }

  static <T> Setting<T> ofDynamic(
      String key, String defaultText, BiFunction<String, String, T> parser) {
    return new Setting<>(key, defaultText, Mutability.DYNAMIC, parser);
  }

  static boolean parseBoolean(String key, String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw createError(key, text, "[true] or [false]");
    }
    return text.equals("true");
  }

  static Duration parsePositiveDuration(String key, String text) {
    return parseDuration(key, text, Duration.ofMillis(1));
  }

  static Duration parseDuration(String key, String text, Duration minimum) {
    Duration duration = TimeValues.parseStored(key, text);
    if (duration.compareTo(minimum) < 0) {
      throw createError(key, text, "at least " + minimum.toMillis() + "ms");
    }
    return duration;
  }

  static long parseByteSize(String key, String text) {
    return ByteSizes.parse(text).orElseThrow(() -> createError(key, text, ByteSizes.FORMAT));
  }

  static CedarlineException createError(String key, String text, String expected) {
    return new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT,
        "failed to parse value [%s] for setting [%s]: expected %s".formatted(text, key, expected));
  }
}
