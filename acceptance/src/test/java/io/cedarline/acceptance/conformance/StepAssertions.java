package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The assertions of the YAML format. */
final class StepAssertions {
  private StepAssertions() {}

  static boolean holds(String operator, JsonNode actual, JsonNode expected) {
    return switch (operator) {
      case "match" -> matches(actual, expected);
      case "length" -> getLength(actual) == expected.asInt();
      case "is_true" -> isTrue(actual);
      case "is_false" -> !isTrue(actual);
      case "gt" -> actual.isNumber() && actual.asDouble() > expected.asDouble();
      case "gte" -> actual.isNumber() && actual.asDouble() >= expected.asDouble();
      case "lt" -> actual.isNumber() && actual.asDouble() < expected.asDouble();
      case "lte" -> actual.isNumber() && actual.asDouble() <= expected.asDouble();
      case "contains" -> actual.valueStream().anyMatch(element -> contains(element, expected));
      default -> throw new IllegalArgumentException("the runner lacks the step [" + operator + "]");
    };
  }

  private static boolean contains(JsonNode element, JsonNode expected) {
    return expected.isObject()
        ? expected
            .propertyStream()
            .allMatch(field -> isEqual(element.path(field.getKey()), field.getValue()))
        : isEqual(element, expected);
  }

  private static int getLength(JsonNode value) {
    if (value.isTextual()) {
      return value.asText().length();
    }
    return value.isContainerNode() ? value.size() : -1;
  }

  private static boolean isTrue(JsonNode value) {
    return value.isContainerNode()
        || !(value.isNull()
            || List.of("", "false", "0").contains(value.asText().toLowerCase(Locale.ROOT)));
  }

  private static boolean matches(JsonNode actual, JsonNode expected) {
    String text = expected.asText().strip();
    if (text.length() > 2 && text.startsWith("/") && text.endsWith("/")) {
      return actual.isTextual()
          && Pattern.compile(text.substring(1, text.length() - 1), Pattern.COMMENTS)
              .matcher(actual.asText())
              .find();
    }
    return (expected.isNull() && actual.isMissingNode()) || isEqual(actual, expected);
  }

  private static boolean isEqual(JsonNode actual, JsonNode expected) {
    return expected.equals((first, second) -> isEqualScalar(first, second) ? 0 : 1, actual);
  }

  /** Whole numbers compare exactly, and other numbers as doubles. */
  private static boolean isEqualScalar(JsonNode first, JsonNode second) {
    if (first.isIntegralNumber() && second.isIntegralNumber()) {
      return first.bigIntegerValue().equals(second.bigIntegerValue());
    }
    if (first.isNumber() && second.isNumber()) {
      return first.doubleValue() == second.doubleValue();
    }
    return first.equals(second);
  }
}
