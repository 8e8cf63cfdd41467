package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Random searches of a {@link StorefrontIndex}. Every sort ends with a unique field, because the
 * engines break ties differently.
 */
final class StorefrontSearches {
  private static final String OFFERS = "offers";
  private static final String STOCK = "offers.stock";

  private final RandomChoices random;
  private final StorefrontIndex index;
  private final boolean comparesScores;
  private int nameCount;

  StorefrontSearches(RandomChoices random, StorefrontIndex index, boolean comparesScores) {
    this.random = random;
    this.index = index;
    this.comparesScores = comparesScores;
  }

  private ObjectNode createSearch(ObjectNode query) {
    return createObject(
        "query",
        query,
        "sort",
        "number",
        "size",
        30,
        "track_scores",
        comparesScores,
        "_source",
        false);
  }

  ObjectNode createNestedSearch() {
    ObjectNode search = createSearch(createRootQuery(true));
    random.addOption(search, "post_filter", createNestedQuery(OFFERS, true));
    random.addOption(search, "_source", true, "offers.price");
    return search;
  }

  private ObjectNode createRootQuery(boolean withInnerHits) {
    return switch (random.nextInt(0, 9)) {
      case 0 -> createObject("match_all", createObject());
      case 1 ->
          createObject(
              "match",
              createObject(
                  random.pick("title", "everything", "offers.note"), index.createWords(1, 2)));
      case 2 ->
          createObject(
              "exists",
              createObject("field", random.pick("seller", "offers.price", "offers.stock.count")));
      case 3, 4 -> createBool(() -> createRootQuery(withInnerHits));
      default ->
          createNestedQuery(
              random.pickFrom(List.of(OFFERS, OFFERS, STOCK, "details.specs")), withInnerHits);
    };
  }

  private ObjectNode createBool(Supplier<ObjectNode> clause) {
    ObjectNode bool = createObject();
    for (int i = random.nextInt(1, 2); i > 0; i--) {
      bool.withArrayProperty(random.pickFrom(List.of("must", "should", "filter", "must_not")))
          .add(clause.get());
    }
    return createObject("bool", bool);
  }

  private ObjectNode createNestedQuery(String path, boolean withInnerHits) {
    boolean hasInnerHits = withInnerHits && random.isOneIn(2);
    ObjectNode nested = createObject("path", path, "query", createObjectQuery(path, hasInnerHits));
    random.addOption(nested, "score_mode", "avg", "max", "min", "sum", "none");
    random.addOption(nested, "boost", 2.5);
    if (hasInnerHits) {
      nested.set("inner_hits", createNestedHits(path));
    }
    return createObject("nested", nested);
  }

  private ObjectNode createNestedHits(String path) {
    ObjectNode hits = createObject("name", "hits" + nameCount++);
    String field = findNumberField(path);
    if (!comparesScores || random.isOneIn(2)) {
      hits.set("sort", createObject(field, random.pick("asc", "desc")));
    }
    random.addOption(hits, "size", 0, 1, 5);
    random.addOption(hits, "from", 1);
    random.addOption(hits, "_source", false, field, createObject("excludes", field));
    random.addOption(
        hits, "highlight", createObject("fields", createObject("offers.note", createObject())));
    return hits;
  }

  private static String findNumberField(String path) {
    return path
        + switch (path) {
          case OFFERS -> ".price";
          case STOCK -> ".count";
          default -> ".value";
        };
  }

  private ObjectNode createObjectQuery(String path, boolean withInnerHits) {
    return switch (random.nextInt(0, path.equals(OFFERS) ? 7 : 3)) {
      case 0 -> createObject("match_all", createObject());
      case 1 -> createBool(() -> createObjectQuery(path, withInnerHits));
      case 2, 3 ->
          createObject(
              "range",
              createObject(findNumberField(path), createObject("gte", random.nextInt(0, 12))));
      case 4 -> createObject("term", createObject("offers.color", random.pick("red", "blue")));
      case 5 -> createNestedQuery(STOCK, withInnerHits);
      default -> createObject("match", createObject("offers.note", index.createWords(1, 3)));
    };
  }

  /** Without {@code min_score}, the peer skips documents by the points of their nested objects. */
  ObjectNode createNestedSortSearch() {
    ObjectNode nested = createObject("path", OFFERS);
    random.addOption(nested, "filter", createObjectQuery(OFFERS, false));
    ObjectNode key = createObject("order", random.pick("asc", "desc"), "nested", nested);
    String field =
        random.pickFrom(
            List.of(
                "offers.price",
                "offers.rating",
                "offers.color",
                "offers.stock.count",
                "_geo_distance"));
    switch (field) {
      case "_geo_distance" -> key.put("offers.location", "45,5");
      case "offers.color" -> random.addOption(key, "missing", "_first", "cyan");
      default -> {
        random.addOption(key, "mode", "min", "max", "sum", "avg");
        random.addOption(key, "missing", "_first", 7);
      }
    }
    if (field.startsWith(STOCK)) {
      key.withObjectProperty("nested")
          .set("nested", createObject("path", STOCK, "filter", createObjectQuery(STOCK, false)));
    } else {
      random.addOption(key.withObjectProperty("nested"), "max_children", 1, 2);
    }
    return createObject(
        "query",
        createRootQuery(false),
        "sort",
        List.of(createObject(field, key), "number"),
        "min_score",
        0,
        "size",
        30,
        "_source",
        false);
  }

  ObjectNode createAggregationSearch() {
    return createObject(
        "query", createRootQuery(false), "size", 0, "aggs", createAggregations("", 4));
  }

  private ObjectNode createAggregations(String level, int depth) {
    ObjectNode aggregations = createObject();
    for (int i = random.nextInt(1, 2); i > 0; i--) {
      aggregations.set("a" + i, createAggregation(level, depth));
    }
    return aggregations;
  }

  private ObjectNode createAggregation(String level, int depth) {
    String number = level.isEmpty() ? "group" : findNumberField(level);
    if (depth == 0) {
      return createObject(random.pick("stats", "cardinality"), createObject("field", number));
    }
    int choice = random.nextInt(0, 4);
    String nextLevel = level;
    ObjectNode aggregation;
    if (choice == 0) {
      String keyword =
          Map.of("", "tags", OFFERS, "offers.color", STOCK, "offers.stock.depot").get(level);
      aggregation =
          createObject("terms", createObject("field", random.pick(number, keyword), "size", 1000));
    } else if (choice == 1) {
      aggregation =
          createObject(
              "filter", level.isEmpty() ? createRootQuery(false) : createObjectQuery(level, false));
    } else if (level.equals(STOCK) || (level.equals(OFFERS) && choice == 2)) {
      nextLevel = level.equals(STOCK) && random.isOneIn(2) ? OFFERS : "";
      aggregation =
          createObject(
              "reverse_nested",
              nextLevel.isEmpty() ? createObject() : createObject("path", nextLevel));
    } else {
      nextLevel = level.isEmpty() && !random.isOneIn(4) ? OFFERS : STOCK;
      aggregation = createObject("nested", createObject("path", nextLevel));
    }
    return aggregation.set(
        "aggs", createAggregations(nextLevel, random.nextInt(depth / 2, depth - 1)));
  }

  ObjectNode createCollapsedSearch() {
    ObjectNode collapse = createObject("field", random.pick("seller", "seller", "group", "weight"));
    ObjectNode groupHits =
        createObject("name", "group", "sort", createObject("number", "desc"), "_source", "number");
    random.addOption(groupHits, "size", 0, 1, 5);
    random.addOption(groupHits, "collapse", createObject("field", "group"));
    random.addOption(
        groupHits, "highlight", createObject("fields", createObject("title", createObject())));
    random.addOption(collapse, "inner_hits", groupHits);
    List<Object> sort = new ArrayList<>(List.of("number"));
    if (!random.isOneIn(3)) {
      sort.addFirst(
          createObject(random.pick("weight", "seller", "tags"), random.pick("asc", "desc")));
    }
    ObjectNode search =
        createObject(
            "query",
            createRootQuery(false),
            "collapse",
            collapse,
            "sort",
            sort,
            "_source",
            "number");
    random.addOption(search, "size", 1, 3, 40);
    random.addOption(search, "from", 2);
    random.addOption(search, "track_total_hits", false, 5, true);
    random.addOption(search, "post_filter", createRootQuery(false));
    return search;
  }

  ObjectNode createHighlightedSearch() {
    ObjectNode highlight = createHighlightOptions();
    ObjectNode fields = highlight.putObject("fields");
    for (int i = random.nextInt(1, 2); i > 0; i--) {
      String field =
          random.pickFrom(
              List.of(
                  "title",
                  "title.english",
                  "description",
                  "description",
                  "tags",
                  "t*",
                  "offers.*"));
      fields.set(field, fields.isEmpty() ? createHighlightOptions() : createObject());
    }
    random.addOption(highlight, "encoder", "html");
    ObjectNode query = createTextQuery();
    // In other fields, the peer marks a phrase's prefix, and Cedarline the terms it expanded to.
    if (query.findValue("match_phrase_prefix") != null) {
      highlight.remove("require_field_match");
      fields.forEach(options -> ((ObjectNode) options).remove("require_field_match"));
    }
    return createSearch(query).set("highlight", highlight);
  }

  private ObjectNode createHighlightOptions() {
    ObjectNode options = createObject();
    random.addOption(options, "fragment_size", 0, 10, 40, 300);
    random.addOption(options, "number_of_fragments", 0, 1, 2);
    random.addOption(options, "no_match_size", 15);
    random.addOption(options, "order", "score");
    if (random.isOneIn(4)) {
      options.setAll(
          createObject(
              "require_field_match", false, "pre_tags", List.of("["), "post_tags", List.of("]")));
    }
    return options;
  }

  ObjectNode createTextSearch() {
    return createSearch(
        switch (random.nextInt(0, 3)) {
          case 0 -> createRegexpQuery();
          case 1 -> createSynonymQuery();
          default -> createSimpleQueryString();
        });
  }

  private ObjectNode createTextQuery() {
    Object field = random.pick("title", "title.english", "description", "description");
    return switch (random.nextInt(0, 10)) {
      case 0 -> createObject("match_phrase", createObject(field, index.createWords(2, 2)));
      case 1 ->
          createObject(
              "match_phrase_prefix",
              createObject(field, index.createWords(1, 1) + random.pick(" ta", " wa")));
      case 2 ->
          createObject("match_bool_prefix", createObject(field, index.createWords(1, 1) + " vin"));
      case 3 ->
          createObject(
              "match",
              createObject("description", createObject("query", "chiar walnot", "fuzziness", 1)));
      case 4 -> createObject("term", createObject("tags", index.createWords(1, 1)));
      case 5 -> createBool(this::createTextQuery);
      case 8 ->
          createObject(
              "match",
              createObject(random.pick("title.prefixes", "title.pairs"), index.createWords(1, 3)));
      case 6 ->
          createObject(
              "multi_match",
              createObject(
                  "query",
                  index.createWords(1, 2),
                  "fields",
                  List.of("title^2", "description"),
                  "type",
                  random.pick("best_fields", "most_fields")));
      case 7 ->
          createObject(
              "nested", createObject("path", OFFERS, "query", createObjectQuery(OFFERS, false)));
      default -> createObject("match", createObject(field, index.createWords(1, 3)));
    };
  }

  private ObjectNode createSynonymQuery() {
    List<Object> words =
        random.createList(
            1, 3, () -> random.pick("lamp", "red chair", "sofa", "oak", "the", "table", "ta"));
    String type = random.pickFrom(List.of("match", "match_phrase", "match_phrase_prefix"));
    ObjectNode options =
        createObject(
            "query", words.stream().map(Object::toString).collect(Collectors.joining(" ")));
    if (type.equals("match")) {
      random.addOption(options, "operator", "and");
      random.addOption(options, "auto_generate_synonyms_phrase_query", false);
    } else {
      random.addOption(options, "slop", 2);
    }
    return createObject(type, createObject("title", options));
  }

  private ObjectNode createRegexpQuery() {
    ObjectNode options =
        createObject(
            "value",
            random.pick(
                "ta.*",
                "[a-o]+",
                "(oak|red)( .*)?",
                "S1[0-9]?",
                "s<2-11>",
                "~(s.)",
                ".*a.*&.*e",
                "@",
                "#|oak",
                "a{2",
                "w.{3,5}"));
    random.addOption(options, "flags", "ALL", "NONE", "INTERVAL|COMPLEMENT");
    random.addOption(options, "case_insensitive", true);
    return createObject("regexp", createObject(random.pick("title", "tags", "seller"), options));
  }

  private ObjectNode createSimpleQueryString() {
    Supplier<String> word = () -> index.createWords(1, 1);
    List<String> parts =
        random.createList(
            1,
            5,
            () ->
                switch (random.nextInt(0, 9)) {
                  case 0 -> random.pick("+", "|", "(", ")", "\\").toString();
                  case 1 -> random.pick("-", "+", "| ") + word.get();
                  case 2 -> "\"" + index.createWords(1, 2) + "\"" + random.pick("", "~2");
                  case 3 -> random.pick("Ta*", "w*", "tabel~1", "lump~").toString();
                  case 4 -> "(" + word.get() + " | " + word.get() + ")";
                  default -> word.get();
                });
    ObjectNode options =
        createObject(
            "query",
            String.join(" ", parts),
            "fields",
            random.pick(
                List.of("title"),
                List.of("title.english"),
                List.of("title^3", "description", "tags")));
    random.addOption(options, "default_operator", "and");
    random.addOption(options, "minimum_should_match", "2", "50%");
    random.addOption(options, "flags", "OR|AND|PREFIX", "NONE", "WHITESPACE|PHRASE|NOT");
    random.addOption(options, "quote_field_suffix", ".english");
    return createObject("simple_query_string", options);
  }
}
