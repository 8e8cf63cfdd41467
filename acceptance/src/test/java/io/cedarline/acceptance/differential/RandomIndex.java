package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A random mapping, and values for its fields from domains small enough to match and tie. */
final class RandomIndex {
  enum Kind {
    TEXT,
    KEYWORD,
    INTEGER,
    DECIMAL,
    DATE,
    BOOLEAN,
    GEO,
    IP
  }

  record Field(String name, Kind kind, ObjectNode mapping) {}

  private static final List<String> WORDS =
      List.of(
          "red", "Reed", "bike", "bikes", "biking", "bicycle", "the", "of", "lamp", "lamb", "oak",
          "table", "tv", "flat", "screen", "Café", "cafe", "wi-fi", "men's", "42", "自転車", "東京都");

  private static final List<String> KEYWORDS =
      List.of("new", "New", "used", "like new", "a*b", "é", "bike", "red", "", "42", "zz");

  private static final String ANALYSIS =
      """
      {"filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["tv, flat screen", "bike, bicycle"]},
                  "prefixes": {"type": "edge_ngram", "min_gram": 2, "max_gram": 4}},
       "analyzer": {"expanded": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]},
                    "folded": {"tokenizer": "whitespace", "filter": ["lowercase", "asciifolding", "stop"]},
                    "prefixed": {"tokenizer": "standard", "filter": ["lowercase", "prefixes"]}},
       "normalizer": {"simplified": {"type": "custom", "filter": ["lowercase", "asciifolding"]}}}
      """;

  private final RandomChoices random;
  private final List<Field> fields = new ArrayList<>();

  RandomIndex(RandomChoices random) {
    this.random = random;
    for (Kind kind : Kind.values()) {
      for (int i = 0; i < (kind == Kind.TEXT ? 3 : 2); i++) {
        String name = (i == 1 ? "object." : "") + kind.name().toLowerCase(Locale.ROOT) + i;
        fields.add(new Field(name, kind, createMapping(kind)));
      }
    }
  }

  private ObjectNode createMapping(Kind kind) {
    ObjectNode mapping = createObject();
    switch (kind) {
      case TEXT -> {
        mapping.put("type", "text");
        mapping.put(
            "analyzer",
            (String)
                random.pick(
                    "standard", "standard", "english", "cjk", "folded", "prefixed", "french"));
        if (mapping.get("analyzer").asText().matches("standard|prefixed")) {
          random.addOption(mapping, "search_analyzer", "standard", "expanded");
        }
        random.addOption(mapping, "norms", true, false);
      }
      case KEYWORD -> {
        mapping.put("type", "keyword");
        random.addOption(mapping, "normalizer", "simplified", "lowercase");
        random.addOption(mapping, "ignore_above", 4);
        random.addOption(mapping, "null_value", "used");
      }
      case INTEGER -> {
        mapping.put("type", (String) random.pick("long", "long", "integer", "short", "byte"));
        random.addOption(mapping, "null_value", 7);
      }
      case DECIMAL -> {
        mapping.put("type", (String) random.pick("double", "float", "half_float", "scaled_float"));
        if (mapping.get("type").asText().equals("scaled_float")) {
          mapping.put("scaling_factor", 100);
        }
      }
      case DATE -> {
        mapping.put("type", "date");
        random.addOption(mapping, "format", "strict_date_optional_time||yyyy/MM/dd||epoch_millis");
      }
      case BOOLEAN -> mapping.put("type", "boolean");
      case GEO -> mapping.put("type", "geo_point");
      case IP -> mapping.put("type", "ip");
    }
    random.addOption(mapping, "store", true);
    if (kind != Kind.TEXT && kind != Kind.KEYWORD && random.isOneIn(8)) {
      mapping.put("index", false);
    }
    return mapping;
  }

  String createDefinition(int shardCount, int replicaCount) throws IOException {
    ObjectNode properties = createObject();
    fields.forEach(field -> properties.set(field.name(), field.mapping()));
    ObjectNode settings =
        createObject(
            "number_of_shards", shardCount,
            "number_of_replicas", replicaCount,
            "analysis", Json.MAPPER.readTree(ANALYSIS));
    return createObject("settings", settings, "mappings", createObject("properties", properties))
        .toString();
  }

  Field pickField(Kind... kinds) {
    return random.pickFrom(
        fields.stream().filter(field -> List.of(kinds).contains(field.kind())).toList());
  }

  ObjectNode createDocument() {
    ObjectNode document = createObject();
    for (Field field : fields) {
      int shape = random.nextInt(0, 19);
      if (shape < 3) {
        continue;
      }
      Object value =
          shape == 3
              ? null
              : shape < 8 ? random.createList(0, 3, () -> createValue(field)) : createValue(field);
      boolean nested = field.name().startsWith("object.");
      (nested ? document.withObjectProperty("object") : document)
          .set(
              field.name().substring(field.name().indexOf('.') + 1),
              Json.MAPPER.valueToTree(value));
    }
    return document;
  }

  Object createValue(Field field) {
    return switch (field.kind()) {
      // The peer's total omits documents whose text has only stop words, although it returns them.
      case TEXT -> createText(7) + " " + random.pick("bike", "lamp", "screen");
      case KEYWORD -> random.pickFrom(KEYWORDS);
      case INTEGER -> {
        int value = random.nextInt(-10, 40);
        yield random.pick(value, value, value, value, Integer.toString(value), value + 0.5);
      }
      case DECIMAL -> random.nextInt(-30, 120) / (random.isOneIn(2) ? 4.0 : 10.0);
      case DATE -> {
        Instant instant =
            Instant.parse("2024-02-20T00:00:00Z")
                .plus(random.nextInt(0, 400) * 5L, ChronoUnit.HOURS);
        yield random.pick(
            instant.toString(), instant.toEpochMilli(), instant.toString().substring(0, 10));
      }
      case BOOLEAN -> random.pick(true, false, "true", "false");
      case GEO -> createPoint();
      case IP ->
          random.pick("10.0.0.", "10.0.1.", "::ffff:10.0.0.", "2001:DB8:0:0::")
              + ""
              + random.nextInt(1, 9);
    };
  }

  /**
   * Returns a range bound that the field represents exactly, so that rounding it changes nothing.
   */
  Object createExactBound(Field field) {
    return field.kind() == Kind.DECIMAL ? random.nextInt(-30, 120) / 4.0 : createValue(field);
  }

  String createText(int maximumWordCount) {
    return String.join(" ", random.createList(1, maximumWordCount, () -> random.pickFrom(WORDS)));
  }

  Object createPoint() {
    double latitude = 48 + random.nextInt(0, 400) / 100.0;
    double longitude = random.nextInt(-200, 200) / 100.0;
    return random.pick(
        createObject("lat", latitude, "lon", longitude),
        latitude + "," + longitude,
        "POINT (" + longitude + " " + latitude + ")");
  }
}
