package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random mappings and documents whose values are skewed, so that one index has dense and sparse
 * terms, repeated terms, and many ties.
 */
final class SkewedCatalog {
  static final List<String> TEXT_FIELDS = List.of("title", "title", "title", "body", "notes");
  static final List<String> KEYWORD_FIELDS = List.of("category", "tags");
  static final List<String> NUMBER_FIELDS = List.of("price", "created", "sizes", "rating");

  private static final int VOCABULARY_SIZE = 3000;
  private static final String LETTERS = "abcde\u00e9\u6f22";

  private final Random random;
  private final boolean hasOnePoint;

  SkewedCatalog(Random random) {
    this.random = random;
    hasOnePoint = random.nextInt(3) == 0;
  }

  String createMappings() {
    return """
    {'properties': {'title': {'type': 'text'}, 'body': {'type': 'text', 'norms': %b},
     'notes': {'type': 'text', 'norms': %b, 'index_options': '%s'},
     'category': {'type': 'keyword'}, 'tags': {'type': 'keyword', 'index': %b},
     'price': {'type': '%s', 'index': %b},
     'created': {'type': 'date', 'fields': {'high': {'type': 'rank_feature'},
       'low': {'type': 'rank_feature', 'positive_score_impact': false}}},
     'sizes': {'type': 'integer'}, 'rating': {'type': '%s'}, 'sold': {'type': 'boolean'},
     'stock': {'type': 'long', 'doc_values': false}, 'location': {'type': 'geo_point'},
     'store': {'type': 'geo_point'}}}
    """
        .formatted(
            random.nextInt(4) > 0,
            random.nextBoolean(),
            Listing.pick(List.of("docs", "freqs", "positions"), random),
            random.nextInt(4) > 0,
            Listing.pick(List.of("long", "integer", "double"), random),
            random.nextInt(4) > 0,
            Listing.pick(List.of("float", "double", "half_float"), random));
  }

  ObjectNode createSource() {
    ObjectNode source = Json.MAPPER.createObjectNode();
    source.put("title", createText(random.nextInt(1, 8)));
    if (random.nextInt(5) > 0) {
      source.put("body", createText(random.nextInt(1, random.nextInt(20) == 0 ? 400 : 40)));
    }
    if (random.nextInt(3) == 0) {
      source.putArray("notes").add(createText(3)).add(createText(random.nextInt(3)));
    }
    source.put("category", createKeyword()).put("price", createNumber("price"));
    source.put("created", createNumber("created")).put("sold", random.nextInt(10) == 0);
    source.put("stock", random.nextInt(10));
    ArrayNode tags = source.putArray("tags");
    ArrayNode sizes = source.putArray("sizes");
    ArrayNode points = source.putArray("location");
    IntStream.range(0, random.nextInt(3)).forEach(_ -> tags.add(createKeyword()));
    IntStream.range(0, random.nextInt(3)).forEach(_ -> sizes.add(createNumber("sizes")));
    IntStream.range(0, hasOnePoint ? 1 : random.nextInt(3))
        .forEach(
            _ -> points.addObject().put("lat", createLatitude()).put("lon", createLongitude()));
    if (random.nextBoolean()) {
      source.put("rating", createNumber("rating") / 4.0);
    }
    // Every document has exactly one store, which is derived so that it takes no random numbers.
    source.set(
        "store", points.isEmpty() ? Json.MAPPER.createArrayNode().add(178).add(41) : points.get(0));
    return source;
  }

  String createText(int wordCount) {
    return IntStream.range(0, wordCount)
        .mapToObj(_ -> createWord())
        .collect(Collectors.joining(" "));
  }

  /** Returns words that are common enough to occur together, and to be repeated. */
  String createCommonText(int wordCount) {
    return IntStream.range(0, wordCount)
        .mapToObj(index -> createWord(index == 0 ? 100 : 10))
        .collect(Collectors.joining(" "));
  }

  String createWord() {
    return createWord(VOCABULARY_SIZE);
  }

  /** Words are close to each other, so that fuzzy queries expand to many. */
  private String createWord(int vocabularySize) {
    StringBuilder word = new StringBuilder();
    for (int rest = sampleRank(vocabularySize) + 30; rest > 0; rest /= LETTERS.length() - 1) {
      word.append(LETTERS.charAt(rest % (LETTERS.length() - 1)));
    }
    return random.nextInt(50) == 0
        ? word + LETTERS.substring(LETTERS.length() - 1)
        : word.toString();
  }

  String createKeyword() {
    return "k" + sampleRank(400);
  }

  long createNumber(String field) {
    return switch (field) {
      case "price" -> sampleRank(500) * 50L;
      case "created" -> random.nextLong(1L << 40);
      default -> random.nextInt(-5, 20);
    };
  }

  double createLatitude() {
    return random.nextInt(20) == 0 ? random.nextDouble(-90, 90) : random.nextDouble(40, 44);
  }

  /** Most points lie around the date line. */
  double createLongitude() {
    return random.nextInt(20) == 0
        ? random.nextDouble(-180, 180)
        : random.nextDouble(177, 180) * (random.nextBoolean() ? 1 : -1);
  }

  private int sampleRank(int count) {
    return (int) Math.pow(count, random.nextDouble()) - 1;
  }
}
