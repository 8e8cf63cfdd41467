package io.cedarline.search.parameter;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to a JSON object that records which keys were read, so that {@link #rejectUnread}
 * can refuse the rest. Numbers and booleans may be spelled as strings. One thread owns an instance.
 */
public final class Parameters {
  private final JsonNode object;
  private final ErrorType errorType;
  private final String subject;
  private final Set<String> readKeys = new HashSet<>();

  /** {@code subject} names the object in error messages, such as {@code analyzer [folded]}. */
  public Parameters(JsonNode object, ErrorType errorType, String subject) {
    this.object = object;
    this.errorType = errorType;
    this.subject = subject;
    if (!object.isObject()) {
      throw createError("expected an object");
    }
  }

  /** Returns the value of {@code key}, or null if it is absent or JSON null. */
  public @Nullable JsonNode find(String key) {
    readKeys.add(key);
    return object.hasNonNull(key) ? object.get(key) : null;
  }

  public JsonNode require(String key) {
    JsonNode value = find(key);
    if (value == null) {
      throw createError("parameter [" + key + "] is required");
    }
    return value;
  }

  public @Nullable JsonNode findScalar(String key) {
    JsonNode value = find(key);
    if (value != null && value.isContainerNode()) {
      throw createValueError(key, "a single value");
    }
    return value;
  }

  public @Nullable String findString(String key) {
    JsonNode value = findScalar(key);
    return value == null ? null : value.asText();
  }

  public String getString(String key, String defaultValue) {
    String value = findString(key);
    return value == null ? defaultValue : value;
  }

  public String requireString(String key) {
    require(key);
    return getString(key, "");
  }

  /** Returns the entry of {@code choices} that the value of {@code key} names. */
  public <T> T getChoice(String key, String defaultName, Map<String, T> choices) {
    T choice = choices.get(getString(key, defaultName));
    if (choice == null) {
      throw createValueError(key, "one of " + new TreeSet<>(choices.keySet()));
    }
    return choice;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return switch (getString(key, Boolean.toString(defaultValue))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createValueError(key, "[true] or [false]");
    };
  }

  public int getInteger(String key, int defaultValue, int minimum, int maximum) {
    double value = getDouble(key, defaultValue);
    if (value < minimum || value > maximum || value != Math.rint(value)) {
      throw createValueError(key, "an integer from " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  /** Returns a finite number, or {@code defaultValue}. */
  public double getDouble(String key, double defaultValue) {
    String text = findString(key);
    if (text == null) {
      return defaultValue;
    }
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException _) {
      throw createValueError(key, "a number");
    }
    if (!Double.isFinite(value)) {
      throw createValueError(key, "a finite number");
    }
    return value;
  }

  /** Returns an array's elements, a single value as a list of one, or an empty list. */
  public List<JsonNode> getList(String key) {
    JsonNode value = find(key);
    if (value == null) {
      return List.of();
    }
    return value.isArray() ? value.valueStream().toList() : List.of(value);
  }

  public List<String> getStrings(String key) {
    List<String> strings = new ArrayList<>();
    for (JsonNode element : getList(key)) {
      if (element.isContainerNode() || element.isNull()) {
        throw createValueError(key, "a list of strings");
      }
      strings.add(element.asText());
    }
    return List.copyOf(strings);
  }

  /** Returns the entries of the object under {@code key}, in order; none if it is absent. */
  public Set<Map.Entry<String, JsonNode>> getEntries(String key) {
    JsonNode value = find(key);
    if (value != null && !value.isObject()) {
      throw createValueError(key, "an object");
    }
    return value == null ? Set.of() : value.properties();
  }

  /** Throws an error that names the first key that was never read. */
  public void rejectUnread() {
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      if (!readKeys.contains(entry.getKey())) {
        throw new CedarlineException(
            errorType, "unsupported parameter [" + entry.getKey() + "] in " + subject);
      }
    }
  }

  public CedarlineException createValueError(String key, String expected) {
    JsonNode value = object.path(key);
    return createError(
        "parameter [%s] must be %s, but is [%s]"
            .formatted(key, expected, value.isTextual() ? value.asText() : value));
  }

  public CedarlineException createError(String reason) {
    return new CedarlineException(errorType, "invalid " + subject + ": " + reason);
  }
}
