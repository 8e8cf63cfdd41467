package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A random document, from small domains so that values tie. An empty list is a missing field. */
record Listing(
    String id, List<String> title, List<String> tags, List<Long> prices, List<Double> ratings) {
  static final String MAPPINGS =
      """
      {'properties': {'title': {'type': 'text'}, 'tags': {'type': 'keyword'},
       'prices': {'type': 'long'}, 'ratings': {'type': 'double'},
       'created': {'type': 'date'}, 'location': {'type': 'geo_point'}}}
      """;

  static final List<String> WORDS =
      List.of("red", "reed", "read", "bike", "bikes", "boat", "lamp", "lamb", "oak");

  /** The last two sort differently in UTF-8 and in UTF-16. */
  static final List<String> TAGS = List.of("a", "ab", "abc", "B", "b", "\uff5e", "\ud83d\ude00");

  static Listing createRandom(String id, RandomGenerator random) {
    return new Listing(
        id,
        IntStream.range(0, random.nextInt(6)).mapToObj(_ -> pick(WORDS, random)).toList(),
        IntStream.range(0, random.nextInt(3)).mapToObj(_ -> pick(TAGS, random)).toList(),
        IntStream.range(0, random.nextInt(4)).mapToObj(_ -> random.nextLong(-5, 15)).toList(),
        IntStream.range(0, random.nextInt(3)).mapToObj(_ -> random.nextInt(12) / 4.0).toList());
  }

  static <T> T pick(List<T> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }

  long getRoutingHash() {
    return RoutingHash.compute(id);
  }

  ObjectNode toSource() {
    ObjectNode source = Json.MAPPER.createObjectNode();
    if (!title.isEmpty()) {
      source.put("title", String.join(" ", title));
    }
    tags.forEach(source.putArray("tags")::add);
    prices.forEach(source.putArray("prices")::add);
    ratings.forEach(source.putArray("ratings")::add);
    return source;
  }
}
