package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.acceptance.differential.RandomIndex.Field;
import io.cedarline.acceptance.differential.RandomIndex.Kind;
import java.util.ArrayList;
import java.util.List;

/** Generates whole search bodies: queries with sorts, paging, source filters or aggregations. */
final class RandomSearches {
  private final RandomChoices random;
  private final RandomIndex index;
  private final RandomQueries queries;

  /** A nested bucket lists unmatched terms only from the nodes that have the bucket. */
  private final boolean singleNode;

  RandomSearches(RandomChoices random, RandomIndex index, boolean singleNode) {
    this.singleNode = singleNode;
    this.random = random;
    this.index = index;
    queries = new RandomQueries(random, index);
  }

  /** Returns every match in id order, because the two engines break score ties differently. */
  ObjectNode createScoredSearch(int documentCount) {
    return createObject(
        "query",
        queries.createQuery(random.isOneIn(2) ? 0 : random.nextInt(1, 2)),
        "sort",
        "_id",
        "track_scores",
        true,
        "_source",
        false,
        "size",
        documentCount);
  }

  ObjectNode createSortedSearch() {
    List<Object> sort = new ArrayList<>(random.createList(1, 2, this::createSortClause));
    sort.add(createObject("_id", random.pick("asc", "desc")));
    ObjectNode body = createObject("sort", sort, "size", random.nextInt(1, 40));
    random.addOption(body, "query", queries.createQuery(1));
    random.addOption(body, "post_filter", queries.createQuery(0));
    random.addOption(body, "from", 3, 30);
    random.addOption(body, "track_total_hits", true, false, 25);
    random.addOption(body, "version", true);
    random.addOption(
        body,
        "_source",
        false,
        "object.*1",
        List.of("text0", "geo0.lat"),
        createObject("excludes", List.of("*.lon", "text*")),
        createObject("includes", "object", "excludes", "*.date1"));
    addFieldSelection(body);
    return body;
  }

  private void addFieldSelection(ObjectNode options) {
    Object date = createObject("field", "date0", "format", "yyyy/MM/dd HH");
    random.addOption(
        options,
        "fields",
        List.of(
            "*text*",
            "*keyword*",
            "*integer*",
            "*decimal*",
            "*boolean*",
            "*ip*",
            "*date*",
            "unmapped"),
        List.of(date, "geo0"),
        List.of(createObject("field", "object.geo1", "format", "wkt")));
    if (options.has("fields")) {
      return;
    }
    // For a field that is both stored and a doc value, the peer returns each value twice.
    if (random.isOneIn(2)) {
      random.addOption(
          options,
          "stored_fields",
          List.of(),
          List.of(
              options.has("_source") ? "unmapped" : "_source",
              "*text*",
              "*keyword*",
              "*integer*",
              "*boolean*",
              "*ip*",
              "*date*"));
    } else {
      random.addOption(
          options,
          "docvalue_fields",
          List.of(
              "*keyword*", "*integer*", "*decimal*", "*boolean*", "*ip*", "*date*", "*geo*", "_id"),
          List.of(date, createObject("field", "decimal0", "format", "#.00")));
    }
  }

  private ObjectNode createSortClause() {
    Field field =
        index.pickField(
            Kind.KEYWORD, Kind.INTEGER, Kind.DECIMAL, Kind.DATE, Kind.BOOLEAN, Kind.GEO);
    ObjectNode options = createObject("order", random.pick("asc", "desc"));
    if (field.kind() == Kind.GEO) {
      options.setAll(createObject(field.name(), index.createPoint()));
      random.addOption(options, "unit", "km", "mi");
      random.addOption(options, "mode", "min", "max", "avg", "median");
      return createObject("_geo_distance", options);
    }
    if (random.isOneIn(20)) {
      return createObject(
          "unmapped",
          options.put("unmapped_type", (String) random.pick("long", "keyword", "double")));
    }
    if (field.kind() == Kind.KEYWORD) {
      random.addOption(options, "mode", "min", "max");
      random.addOption(options, "missing", "_first", "_last", "m");
    } else {
      random.addOption(options, "mode", "min", "max", "sum", "avg", "median");
      random.addOption(options, "missing", "_first", "_last", 1);
    }
    return createObject(field.name(), options);
  }

  ObjectNode createAggregationSearch() {
    ObjectNode body =
        createObject(
            "size",
            0,
            "aggs",
            createObject("first", createAggregation(random.nextInt(0, 2), false)));
    random.addOption(body, "query", queries.createQuery(1));
    random.addOption(body, "post_filter", queries.createQuery(0));
    if (random.isOneIn(5)) {
      ObjectNode inner = createAggregation(0, true);
      // The peer scores the hits of a global bucket with the query, and fails if one does not
      // match.
      if (inner.get("top_hits") instanceof ObjectNode options) {
        options.remove("track_scores");
      }
      body.withObjectProperty("aggs")
          .set("all", createObject("global", createObject(), "aggs", createObject("inner", inner)));
    }
    return body;
  }

  private ObjectNode createAggregation(int depth, boolean nested) {
    if (depth == 0 && random.isOneIn(2)) {
      return switch (random.nextInt(0, 5)) {
        case 0 -> createPercentiles();
        case 1 -> createTopHits();
        default -> createMetric();
      };
    }
    ObjectNode aggregation =
        switch (random.nextInt(0, 9)) {
          case 0, 1 -> createTerms();
          case 6 -> createDistanceRange();
          case 7 ->
              createObject(
                  "missing",
                  createFieldOptions(
                      index.pickField(Kind.KEYWORD, Kind.INTEGER, Kind.DATE, Kind.IP)));
          case 8 -> createFilters();
          case 2 -> createRange();
          case 3 -> createHistogram();
          case 4, 5 -> createDateHistogram(depth, nested);
          default -> createObject("filter", queries.createQuery(0));
        };
    if (depth > 0) {
      aggregation.set("aggs", createObject("inner", createAggregation(depth - 1, true)));
    }
    return aggregation;
  }

  private ObjectNode createFieldOptions(Field field) {

    ObjectNode options = createObject("field", field.name());
    switch (field.kind()) {
      case KEYWORD -> random.addOption(options, "missing", "none", "used");
      case INTEGER, DECIMAL -> random.addOption(options, "missing", 3);
      case DATE -> random.addOption(options, "missing", "2024-03-01");
      case IP -> random.addOption(options, "missing", "10.0.0.1", "::1");
      default -> {}
    }
    return options;
  }

  private ObjectNode createMetric() {
    String type =
        (String)
            random.pick(
                "min",
                "max",
                "sum",
                "avg",
                "stats",
                "value_count",
                "cardinality",
                "extended_stats");
    Field field =
        type.matches("value_count|cardinality")
            ? index.pickField(
                Kind.KEYWORD, Kind.INTEGER, Kind.DECIMAL, Kind.DATE, Kind.BOOLEAN, Kind.IP)
            : index.pickField(Kind.INTEGER, Kind.DECIMAL, Kind.DATE);
    // The variance of inexact squares is rounding error when it should be 0.
    return createObject(
        type,
        createFieldOptions(type.equals("extended_stats") ? index.pickField(Kind.INTEGER) : field));
  }

  /** With this compression, both engines keep every value. */
  private ObjectNode createPercentiles() {
    ObjectNode options = createFieldOptions(index.pickField(Kind.INTEGER, Kind.DECIMAL));
    options.set("tdigest", createObject("compression", 5000));
    random.addOption(options, "keyed", false);
    random.addOption(options, "format", "0.0");
    if (random.isOneIn(3)) {
      return createObject(
          "percentile_ranks", options.setAll(createObject("values", List.of(20, -50, 3, 7.5))));
    }
    random.addOption(options, "percents", List.of(99.9, 0, 33.3, 100));
    return createObject("percentiles", options);
  }

  private ObjectNode createTopHits() {
    List<Object> sort = new ArrayList<>(random.createList(0, 1, this::createSortClause));
    sort.add("_id");
    ObjectNode options = createObject("sort", sort);
    random.addOption(options, "size", 1, 5);
    random.addOption(options, "from", 2);
    random.addOption(options, "version", true);
    random.addOption(options, "track_scores", singleNode);
    random.addOption(options, "_source", false, "object.*1");
    addFieldSelection(options);
    return createObject("top_hits", options);
  }

  /** The peer miscounts unless the ranges ascend. */
  private ObjectNode createDistanceRange() {
    ObjectNode options =
        createObject(
            "field",
            index.pickField(Kind.GEO).name(),
            "origin",
            index.createPoint(),
            "unit",
            random.pick("km", "mi"),
            "ranges",
            List.of(
                createObject("to", 100),
                createObject("from", 50, "to", 150.5),
                createObject("from", 100, "key", "far")));
    random.addOption(options, "keyed", true);
    return createObject("geo_distance", options);
  }

  private ObjectNode createFilters() {
    ObjectNode options =
        createObject(
            "filters",
            random.pick(
                createObject("b", queries.createQuery(0), "a", queries.createQuery(0)),
                random.createList(1, 2, () -> queries.createQuery(0))));
    random.addOption(options, "other_bucket_key", "rest");
    return createObject("filters", options);
  }

  /** The shard size exceeds every field's cardinality, so that both engines are exact. */
  private ObjectNode createTerms() {
    ObjectNode options =
        createFieldOptions(
                index.pickField(
                    Kind.KEYWORD,
                    Kind.KEYWORD,
                    Kind.IP,
                    Kind.INTEGER,
                    Kind.DECIMAL,
                    Kind.DATE,
                    Kind.BOOLEAN))
            .put("shard_size", 1000);
    random.addOption(options, "size", 3, 20);
    random.addOption(options, "min_doc_count", singleNode ? 0 : 1, 3);
    random.addOption(
        options,
        "order",
        createObject("_key", "desc"),
        createObject("_key", "asc"),
        createObject("_count", "asc"));
    return createObject("terms", options);
  }

  private ObjectNode createRange() {
    Field field = index.pickField(Kind.INTEGER, Kind.DECIMAL, Kind.DATE);
    List<ObjectNode> ranges =
        random.createList(
            1,
            3,
            () -> {
              ObjectNode range =
                  createObject(random.pick("from", "to"), index.createExactBound(field));
              random.addOption(range, "to", index.createExactBound(field));
              return range;
            });
    ObjectNode options = createFieldOptions(field);
    options.setAll(createObject("ranges", ranges));
    // Equal ranges would have equal keys.
    if (ranges.size() == 1) {
      random.addOption(options, "keyed", true);
    }
    return createObject(field.kind() == Kind.DATE ? "date_range" : "range", options);
  }

  private ObjectNode createHistogram() {
    ObjectNode options = createFieldOptions(index.pickField(Kind.INTEGER, Kind.DECIMAL));
    options.setAll(createObject("interval", random.pick(2.5, 5, 20)));
    random.addOption(options, "offset", 1, -0.5);
    random.addOption(options, "extended_bounds", createObject("min", -20, "max", 55));
    addHistogramOptions(options);
    return createObject("histogram", options);
  }

  private ObjectNode createDateHistogram(int depth, boolean nested) {
    ObjectNode options = createFieldOptions(index.pickField(Kind.DATE));
    options.setAll(
        random.isOneIn(3)
            ? createObject("fixed_interval", random.pick("10d", "100h"))
            : createObject(
                "calendar_interval",
                random.pick(depth == 0 ? "day" : "year", "week", "1M", "quarter")));
    random.addOption(options, "time_zone", "+05:30", "Europe/Paris", "America/New_York");
    random.addOption(options, "offset", "+6h", "-1d");
    random.addOption(options, "format", "yyyy-MM-dd");
    // Inside an empty bucket, the peer applies the offset to the first bucket only.
    if (!nested || !options.has("offset")) {
      random.addOption(
          options, "extended_bounds", createObject("min", "2024-02-01", "max", "2024-06-01"));
    }
    addHistogramOptions(options);
    return createObject("date_histogram", options);
  }

  private void addHistogramOptions(ObjectNode options) {
    random.addOption(options, "min_doc_count", 1, 4);
    // A date without a time can be the key of two buckets.
    if (!options.has("format")) {
      random.addOption(options, "keyed", true);
    }
    random.addOption(
        options, "order", createObject("_key", "desc"), createObject("_count", "desc"));
  }
}
