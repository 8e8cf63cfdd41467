package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the text of a cell to a typed value. */
interface ValueParser {
  /** Returns null if {@code text} is not such a value. */
  @Nullable JsonNode parseValue(String text);

  /** Returns a parser that takes the first result of {@code parsers}. */
  static ValueParser combine(List<? extends ValueParser> parsers) {
    return text -> {
      for (ValueParser parser : parsers) {
        JsonNode value = parser.parseValue(text);
        if (value != null) {
          return value;
        }
      }
      return null;
    };
  }
}
