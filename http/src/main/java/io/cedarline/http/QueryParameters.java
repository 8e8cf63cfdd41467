package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.TimeValues;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decoded query parameters. An invalid value raises a 400 that names the parameter. */
public record QueryParameters(Map<String, String> values) {
  public boolean contains(String name) {
    return values.containsKey(name);
  }

  public @Nullable String findString(String name) {
    return values.get(name);
  }

  public String getString(String name, String defaultValue) {
    return values.getOrDefault(name, defaultValue);
  }

  /** Returns one of {@code choices}; the first is the default. */
  public String getChoice(String name, String... choices) {
    String value = getString(name, choices[0]);
    if (!List.of(choices).contains(value)) {
      throw createValueError(name, "one of " + List.of(choices));
    }
    return value;
  }

  /** A parameter without a value is true. */
  public boolean getBoolean(String name, boolean defaultValue) {
    return switch (values.get(name)) {
      case null -> defaultValue;
      case "", "true" -> true;
      case "false" -> false;
      default -> throw createValueError(name, "[true] or [false]");
    };
  }

  /** Returns a value from {@code minimum} to {@code maximum}, or the unchecked default. */
  public long getLong(String name, long defaultValue, long minimum, long maximum) {
    String text = values.get(name);
    if (text == null) {
      return defaultValue;
    }
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw createValueError(name, "an integer");
    }
    if (value < minimum || value > maximum) {
      throw createValueError(name, "an integer from " + minimum + " to " + maximum);
    }
    return value;
  }

  public int getInt(String name, int defaultValue, int minimum, int maximum) {
    return (int) getLong(name, defaultValue, minimum, maximum);
  }

  public Duration getDuration(String name, Duration defaultValue) {
    String text = values.get(name);
    return text == null ? defaultValue : TimeValues.parse(name, text);
  }

  /** Returns the non-empty elements of a comma-separated value. */
  public List<String> getList(String name) {
    String text = values.get(name);
    if (text == null) {
      return List.of();
    }
    return Arrays.stream(text.split(",")).map(String::strip).filter(s -> !s.isEmpty()).toList();
  }

  private CedarlineException createValueError(String name, String expectation) {
    return new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT,
        "failed to parse parameter [%s] with value [%s]: expected %s"
            .formatted(name, values.get(name), expectation));
  }
}
