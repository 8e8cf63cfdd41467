package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.acceptance.differential.RandomIndex.Field;
import io.cedarline.acceptance.differential.RandomIndex.Kind;
import java.util.List;

/** Generates queries of every supported type, with random options. */
final class RandomQueries {
  private static final Kind[] SCALAR_KINDS = {
    Kind.TEXT, Kind.KEYWORD, Kind.INTEGER, Kind.DECIMAL, Kind.DATE, Kind.BOOLEAN, Kind.IP
  };

  private final RandomChoices random;
  private final RandomIndex index;

  RandomQueries(RandomChoices random, RandomIndex index) {
    this.random = random;
    this.index = index;
  }

  ObjectNode createQuery(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(0, 7)) {
      case 0 -> createLeaf();
      case 1, 2, 3 -> createBool(depth - 1);
      case 4 -> {
        ObjectNode options =
            createObject("queries", random.createList(1, 3, () -> createQuery(depth - 1)));
        random.addOption(options, "tie_breaker", 0.3, 1);
        yield wrap("dis_max", options);
      }
      case 5 ->
          random.isOneIn(2)
              ? wrap("constant_score", createObject("filter", createQuery(depth - 1)))
              : wrap(
                  "boosting",
                  createObject(
                      "positive",
                      createQuery(depth - 1),
                      "negative",
                      createLeaf(),
                      "negative_boost",
                      0.2));
      default -> createFunctionScore(depth - 1);
    };
  }

  private ObjectNode wrap(String type, ObjectNode options) {
    random.addOption(options, "boost", 2, 0.5);
    return createObject(type, options);
  }

  private ObjectNode wrapField(String type, Field field, ObjectNode options) {
    random.addOption(options, "boost", 2, 0.5);
    return createObject(
        type, createObject(random.isOneIn(40) ? "unmapped" : field.name(), options));
  }

  /** Returns a query with an empty part, or with a bound that no value of its field can equal. */
  ObjectNode createEdgeCase() {
    return switch (random.nextInt(0, 3)) {
      case 0 ->
          createObject(
              "bool",
              createObject(
                  "should",
                  List.of(),
                  "must_not",
                  createRange(index.pickField(Kind.INTEGER)),
                  "minimum_should_match",
                  random.pick(1, 2, "50%")));
      case 1 ->
          createObject(
              "multi_match",
              createObject("query", "", "type", random.pick("best_fields", "most_fields")));
      case 2 ->
          createObject(
              "simple_query_string",
              createObject(
                  "query",
                  random.pick("oak", "-oak", "elm -oak", "-\"oak elm\""),
                  "fields",
                  List.of(random.pick("unmapped", "unmapped*"))));
      default -> {
        Field field = index.pickField(Kind.DECIMAL);
        yield field.mapping().has("scaling_factor")
            ? wrapField(
                "range",
                field,
                createObject(
                    random.pick("gt", "gte", "lt", "lte"),
                    random.nextInt(-30, 120) / 4.0 + random.nextInt(-4, 4) / 1000.0))
            : createRange(field);
      }
    };
  }

  private ObjectNode createBool(int depth) {
    ObjectNode options = createObject();
    for (String occur : List.of("must", "filter", "must_not")) {
      random.addOption(options, occur, createQuery(depth));
    }
    if (!random.isOneIn(3)) {
      options.setAll(createObject("should", random.createList(1, 3, () -> createQuery(depth))));
      random.addOption(options, "minimum_should_match", 1, 2, "50%", "-1");
    }
    return wrap("bool", options);
  }

  private ObjectNode createLeaf() {
    Field field = index.pickField(SCALAR_KINDS);
    return switch (random.nextInt(0, 15)) {
      case 0 ->
          wrapField(
              "term",
              field,
              createObject(
                  "value",
                  field.kind() == Kind.IP && random.isOneIn(2)
                      ? random.pick("10.0.0.0/24", "10.0.0.4/30", "2001:db8::/32")
                      : createTerm(field)));
      case 1 ->
          wrap(
              "terms",
              createObject(field.name(), random.createList(0, 4, () -> createTerm(field))));
      case 2, 3 -> createRange(field);
      case 4 ->
          random.isOneIn(3)
              ? wrap(
                  "ids",
                  createObject(
                      "values", random.createList(0, 5, () -> "d" + random.nextInt(0, 99))))
              : wrap(
                  "exists",
                  createObject(
                      "field", random.pick(field.name(), "geo0", "object", "key*", "unmapped")));
      case 5, 6 -> createPattern();
      case 7, 8 -> ignoreSynonymPhraseScore(createMatch());
      case 9 -> wrapField("match", field, createObject("query", createTerm(field)));
      case 10, 11 -> ignoreSynonymPhraseScore(createPhrase());
      case 12, 13 -> ignoreSynonymPhraseScore(createMultiMatch());
      case 14 -> createGeo();
      default -> wrap((String) random.pick("match_all", "match_all", "match_none"), createObject());
    };
  }

  /** A phrase or prefix with a synonym of several words matches alike, but scores differently. */
  private static ObjectNode ignoreSynonymPhraseScore(ObjectNode query) {
    String json = query.toString();
    return json.matches(".*(match_phrase|\"phrase|bool_prefix).*")
            && (json.contains("tv") || json.contains("flat screen"))
        ? createObject("constant_score", createObject("filter", query))
        : query;
  }

  private Object createTerm(Field field) {
    return field.kind() == Kind.TEXT ? index.createText(1) : index.createValue(field);
  }

  private ObjectNode createRange(Field field) {
    ObjectNode options = createObject();
    for (String bound : List.of("gt", "lt")) {
      Object value =
          field.mapping().get("type").asText().equals("half_float")
              ? index.createExactBound(field)
              : createTerm(field);
      if (field.kind() == Kind.DATE && random.isOneIn(2)) {
        value =
            random.pick("2024-03-31T12:00:00Z||", "2024-03-10||")
                + ""
                + random.pick("/d", "+1M/M", "-3h", "/w", "-1M+2d/h");
      }
      if (!random.isOneIn(3)) {
        options.setAll(createObject(bound + random.pick("", "e"), value));
      }
    }
    // The peer shifts epoch milliseconds by the time zone.
    if (field.kind() == Kind.DATE && options.valueStream().noneMatch(JsonNode::isNumber)) {
      random.addOption(options, "time_zone", "+05:30", "Europe/Paris", "America/New_York");
    }
    return wrapField("range", field, options);
  }

  private ObjectNode createPattern() {
    Field field = index.pickField(Kind.TEXT, Kind.KEYWORD);
    String type = (String) random.pick("prefix", "wildcard", "fuzzy", "term");
    ObjectNode options =
        createObject(
            "value",
            switch (type) {
              case "prefix" -> random.pick("b", "bik", "Ne", "la", "", "自");
              case "wildcard" -> random.pick("b*e", "*a*", "N?w", "a\\*b", "*", "lam?", "li*");
              default -> random.pick("bkie", "lamp", "NEW", "usd", "bicylce", "re");
            });
    if (type.equals("fuzzy")) {
      random.addOption(options, "fuzziness", 0, 1, 2, "AUTO:2,4");
      random.addOption(options, "prefix_length", 1, 2);
      random.addOption(options, "transpositions", false);
    } else {
      random.addOption(options, "case_insensitive", true);
    }
    return wrapField(type, field, options);
  }

  private ObjectNode createMatchOptions() {
    ObjectNode options = createObject("query", index.createText(4));
    random.addOption(options, "operator", "and", "or");
    random.addOption(options, "minimum_should_match", 2, "75%", "-25%", "2<50%");
    return options;
  }

  private ObjectNode createMatch() {
    ObjectNode options = createMatchOptions();
    random.addOption(options, "fuzziness", "AUTO", 1);
    if (random.isOneIn(4)) {
      return wrapField(
          "match_bool_prefix", index.pickField(Kind.TEXT, Kind.KEYWORD), addPrefix(options));
    }
    random.addOption(options, "zero_terms_query", "all");
    random.addOption(options, "analyzer", "standard", "expanded");
    random.addOption(options, "auto_generate_synonyms_phrase_query", false);
    return wrapField("match", index.pickField(Kind.TEXT), options);
  }

  private ObjectNode addPrefix(ObjectNode options) {
    return options.put(
        "query",
        random.pick("", index.createText(1) + " ")
            + ""
            + random.pick("bi", "l", "ta", "the", "red "));
  }

  private ObjectNode createPhrase() {
    ObjectNode options = createObject("query", index.createText(3));
    random.addOption(options, "slop", 1, 3);
    return random.isOneIn(2)
        ? wrapField("match_phrase", index.pickField(Kind.TEXT, Kind.KEYWORD), options)
        : wrapField("match_phrase_prefix", index.pickField(Kind.TEXT), addPrefix(options));
  }

  private ObjectNode createMultiMatch() {
    ObjectNode options = createMatchOptions();
    String type =
        (String)
            random.pick(
                "best_fields",
                "most_fields",
                "cross_fields",
                "cross_fields",
                "phrase",
                "phrase_prefix",
                "bool_prefix");
    List<String> fields =
        type.endsWith("prefix")
            ? List.of("text0^2", "object.text1")
            : random.pickFrom(
                List.of(
                    List.of("text*"),
                    List.of("*text*^2", "text2^3"),
                    List.of("text0", "keyword0^4", "unmapped"),
                    List.of("text0^1.5", "text2", "object.text1")));
    options.setAll(createObject("type", type, "fields", fields));
    random.addOption(options, "tie_breaker", 0.3);
    if (type.matches("best_fields|most_fields")) {
      random.addOption(options, "fuzziness", "AUTO");
      if (random.isOneIn(5)) {
        options.remove("fields");
      }
    }
    return wrap("multi_match", type.endsWith("prefix") ? addPrefix(options) : options);
  }

  private ObjectNode createGeo() {
    String field = index.pickField(Kind.GEO).name();
    if (random.isOneIn(2)) {
      return wrap(
          "geo_distance",
          createObject(
              field, index.createPoint(), "distance", random.pick("100km", "70mi", 30_000)));
    }
    double top = 49.005 + random.nextInt(0, 30) / 10.0;
    ObjectNode box =
        createObject(
            "top_left", List.of(random.nextInt(-20, 20) / 10.0 + 0.005, top),
            "bottom_right", List.of(random.nextInt(-20, 20) / 10.0 + 0.003, top - 1.5));
    return wrap("geo_bounding_box", createObject(field, box));
  }

  private ObjectNode createFunctionScore(int depth) {
    ObjectNode options =
        createObject(
            "query",
            createQuery(depth),
            "functions",
            random.createList(0, 3, this::createFunction));
    random.addOption(options, "score_mode", "sum", "avg", "first", "max", "min");
    random.addOption(options, "boost_mode", "replace", "sum", "avg", "max", "min");
    random.addOption(options, "max_boost", 1.5);
    return wrap("function_score", options);
  }

  private ObjectNode createFunction() {
    ObjectNode function =
        switch (random.nextInt(0, 3)) {
          case 0 -> createObject("weight", 3);
          case 1 -> {
            boolean date = random.isOneIn(2);
            Field field =
                date ? index.pickField(Kind.DATE) : index.pickField(Kind.INTEGER, Kind.DECIMAL);
            Object modifier =
                date
                    ? random.pick(
                        "none", "log", "log1p", "log2p", "ln", "ln1p", "ln2p", "sqrt", "reciprocal")
                    : "square";
            yield createObject(
                "field_value_factor",
                createObject(
                    "field",
                    field.name(),
                    "modifier",
                    modifier,
                    "factor",
                    date ? 1e-11 : 0.5,
                    "missing",
                    date ? 2e11 : 2));
          }
          default -> createDecay();
        };
    random.addOption(function, "filter", createLeaf());
    random.addOption(function, "weight", 0.5, 2);
    return function;
  }

  private ObjectNode createDecay() {
    Field field = index.pickField(Kind.INTEGER, Kind.DECIMAL, Kind.DATE, Kind.GEO);
    if (field.mapping().has("scaling_factor")) {
      // The peer has no decay on a scaled_float.
      return createDecay();
    }
    String unit = field.kind() == Kind.DATE ? "d" : field.kind() == Kind.GEO ? "0km" : "";
    ObjectNode shape =
        createObject("origin", index.createValue(field), "scale", random.nextInt(5, 20) + unit);
    random.addOption(shape, "offset", 2 + unit);
    random.addOption(shape, "decay", 0.2);
    ObjectNode options = createObject(field.name(), shape);
    random.addOption(options, "multi_value_mode", "max", "avg", "sum");
    return createObject(random.pick("gauss", "exp", "linear"), options);
  }
}
