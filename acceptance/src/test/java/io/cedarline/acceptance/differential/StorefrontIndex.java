package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.List;

/** Random products with two levels of nested objects, and text of several sentences. */
final class StorefrontIndex {
  static final List<String> WORDS =
      List.of(
          "oak",
          "table",
          "tables",
          "chair",
          "sofa",
          "couch",
          "lamp",
          "vintage",
          "red",
          "the",
          "of",
          "walnut",
          "wardrobe",
          "running",
          "Café",
          "<b>",
          "a&b",
          "l'été");

  private final RandomChoices random;
  private final boolean includesInRoot;
  private final boolean includesInParent;

  StorefrontIndex(RandomChoices random) {
    this.random = random;
    includesInRoot = random.isOneIn(3);
    includesInParent = !includesInRoot && random.isOneIn(2);
  }

  String createDefinition(int shardCount, int replicaCount) {
    return """
    {"settings": {"number_of_shards": %d, "number_of_replicas": %d, "analysis": {
       "filter": {"furniture": {"type": "synonym_graph", "synonyms": ["sofa, couch", "lamp, red chair"]}},
       "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["lowercase", "furniture"]},
                      "prefixes": {"tokenizer": "prefixes", "filter": ["lowercase"]},
                      "pairs": {"char_filter": ["html_strip"], "tokenizer": "standard",
                                "filter": ["lowercase", "asciifolding", "shingle"]}},
         "tokenizer": {"prefixes": {"type": "edge_ngram", "min_gram": 2, "max_gram": 5,
                                    "token_chars": ["letter"]}}}},
     "mappings": {"properties": {
       "number": {"type": "long"}, "seller": {"type": "keyword"}, "group": {"type": "integer"},
       "weight": {"type": "float"}, "tags": {"type": "keyword"}, "everything": {"type": "text"},
       "title": {"type": "text", "analyzer": "standard", "search_analyzer": "synonyms",
                 "fields": {"english": {"type": "text", "analyzer": "english"},
                              "prefixes": {"type": "text", "analyzer": "prefixes"},
                              "pairs": {"type": "text", "analyzer": "pairs"}}},
       "description": {"type": "text"},
       "offers": {"type": "nested", "include_in_root": %b, "properties": {
         "price": {"type": "long"}, "rating": {"type": "double"}, "color": {"type": "keyword"},
         "note": {"type": "text", "copy_to": "everything"}, "location": {"type": "geo_point"},
         "stock": {"type": "nested", "include_in_parent": %b, "properties": {
           "count": {"type": "long"}, "depot": {"type": "keyword"}}}}},
       "details": {"properties": {"specs": {"type": "nested", "properties": {
         "name": {"type": "keyword"}, "value": {"type": "long"}}}}}}}}
    """
        .formatted(shardCount, replicaCount, includesInRoot, includesInParent);
  }

  /** {@code number} is unique, so that a sort can end with it. */
  ObjectNode createDocument(int number) {
    ObjectNode document = createObject("number", number, "title", createWords(1, 6));
    setUsually(document, "seller", "s" + random.nextInt(0, random.nextInt(0, 20)));
    setUsually(document, "group", random.nextInt(-3, 6));
    setUsually(document, "weight", random.nextInt(0, 9) / 4.0);
    setUsually(document, "tags", random.createList(0, 3, () -> createWords(1, 2)));
    setUsually(
        document,
        "description",
        random.isOneIn(3) ? random.createList(1, 3, this::createText) : createText());
    setUsually(
        document,
        "offers",
        random.isOneIn(6) ? createOffer() : random.createList(0, 5, this::createOffer));
    List<ObjectNode> specs =
        random.createList(
            0,
            3,
            () ->
                createObject(
                    "name", random.pick("width", "height"), "value", random.nextInt(1, 9)));
    setUsually(document, "details", createObject("specs", specs));
    return document;
  }

  private ObjectNode createOffer() {
    ObjectNode offer = createObject();
    setUsually(
        offer,
        "price",
        random.isOneIn(5)
            ? random.createList(1, 3, () -> random.nextInt(1, 50))
            : random.nextInt(1, 50));
    setUsually(offer, "rating", random.nextInt(0, 20) / 4.0);
    setUsually(offer, "color", random.pick("red", "green", "blue", "black"));
    setUsually(offer, "note", createWords(1, 8));
    setUsually(offer, "location", List.of(random.nextInt(0, 9), random.nextInt(40, 49)));
    setUsually(
        offer,
        "stock",
        random.createList(
            0,
            3,
            () ->
                createObject(
                    "count", random.nextInt(0, 9), "depot", random.pick("north", "south"))));
    return offer;
  }

  private void setUsually(ObjectNode object, String key, Object value) {
    if (!random.isOneIn(7)) {
      object.set(key, Json.MAPPER.valueToTree(value));
    }
  }

  private String createText() {
    return String.join(
        " ",
        random.createList(
            1,
            6,
            () ->
                "Used " + createWords(1, random.isOneIn(3) ? 40 : 8) + random.pick(".", "!", ",")));
  }

  String createWords(int minimumCount, int maximumCount) {
    return String.join(
        " ", random.createList(minimumCount, maximumCount, () -> random.pickFrom(WORDS)));
  }
}
