package io.cedarline.example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the sources of listings. */
final class Listings {
  /**
   * A search may have 100 levels of JSON, and six of them enclose its documents. Mapped fields lie
   * within 40 levels of objects, each of which may be in an array.
   */
  private static final int MAX_DEPTH = 94;

  private Listings() {}

  /** Returns the lowest price, which may be quoted or in an array, as in a numeric field. */
  static @Nullable BigDecimal findPrice(JsonNode listing) {
    return streamElements(listing.path("price"))
        .flatMap(price -> parseNumber(price.asText()).stream())
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private static Stream<JsonNode> streamElements(JsonNode value) {
    return value.isArray()
        ? value.valueStream().flatMap(Listings::streamElements)
        : Stream.of(value);
  }

  private static Optional<BigDecimal> parseNumber(String text) {
    try {
      return Optional.of(new BigDecimal(text.strip()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Returns the number of tokens in the text of {@code value}, which a request limits. */
  static int countTokens(JsonNode value) {
    int ownCount = value.isObject() ? 2 + value.size() : value.isArray() ? 2 : 1;
    return ownCount + value.valueStream().mapToInt(Listings::countTokens).sum();
  }

  /**
   * Returns a document that is indexed like {@code listing}, and is shallow enough for a search.
   */
  static JsonNode limitDepth(JsonNode listing) {
    return measureDepth(listing) <= MAX_DEPTH ? listing : truncateLevels(listing, MAX_DEPTH);
  }

  private static int measureDepth(JsonNode value) {
    return value.isContainerNode()
        ? 1 + value.valueStream().mapToInt(Listings::measureDepth).max().orElse(0)
        : 0;
  }

  private static JsonNode truncateLevels(JsonNode value, int depth) {
    if (!value.isContainerNode()) {
      return value;
    } else if (depth == 0) {
      return NullNode.getInstance();
    } else if (value.isArray()) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode();
      flattenArray(value).forEach(element -> array.add(truncateLevels(element, depth - 1)));
      return array;
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    value.forEachEntry((name, child) -> object.set(name, truncateLevels(child, depth - 1)));
    return object;
  }

  /** An array of scalars stays whole, because it may be a point. */
  private static Stream<JsonNode> flattenArray(JsonNode array) {
    return array
        .valueStream()
        .flatMap(
            element ->
                element.isArray() && element.valueStream().anyMatch(JsonNode::isContainerNode)
                    ? flattenArray(element)
                    : Stream.of(element));
  }
}
