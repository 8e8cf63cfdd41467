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
 */
record SortKey(
    SortField field,
    @Nullable Function<@Nullable Object, JsonNode> formatter,
    Function<JsonNode, @Nullable Object> parser) {}
