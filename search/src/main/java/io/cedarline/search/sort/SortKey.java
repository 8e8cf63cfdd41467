package io.cedarline.search.sort;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Function;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/**
 * One Lucene sort field, and the conversions between its values and those that clients see.
 *
 * @param formatter converts a Lucene value to a hit's sort value; null if hits do not report one
 * @param parser converts an element of {@code search_after} to a Lucene value
 * @param least a Lucene value that no document precedes in ascending order
 * @param greatest a Lucene value that no document follows in ascending order
 */
record SortKey(
    SortField field,
    @Nullable Function<@Nullable Object, JsonNode> formatter,
    Function<JsonNode, ParsedValue> parser,
    @Nullable Object least,
    @Nullable Object greatest) {

  /**
   * A Lucene value for an element of {@code search_after}. No value of the key lies between the
   * two.
   *
   * @param roundingSign positive if {@code value} is greater than the element, negative if less
   */
  record ParsedValue(@Nullable Object value, int roundingSign) {
    ParsedValue(@Nullable Object value) {
      this(value, 0);
    }
  }

  SortKey withField(SortField newField) {
    return new SortKey(newField, formatter, parser, least, greatest);
  }
}
