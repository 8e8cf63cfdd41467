package io.cedarline.cli.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.Locale;

/** Renders a search in the OpenSearch query language. */
final class SearchRenderer {
  private static final String LOCATION_FIELD = "location";

  private SearchRenderer() {}

  static ObjectNode renderSearch(Search search) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.put("size", Search.PAGE_SIZE).put("track_total_hits", !search.facets().isEmpty());
    body.putArray("_source").add("title").add("price").add("condition");
    ObjectNode bool = body.putObject("query").putObject("bool");
    if (search.text() != null) {
      renderText(search.text(), bool.putObject("must"));
    }
    for (Filter filter : search.filters()) {
      String clause = filter instanceof Filter.Not ? "must_not" : "filter";
      renderFilter(filter, bool.withArrayProperty(clause).addObject());
    }
    switch (search.sort()) {
      case Sort.ByScore _ -> {}
      case Sort.ByField(NumericField field, boolean isDescending) ->
          body.putArray("sort").addObject().put(field.getPath(), isDescending ? "desc" : "asc");
      case Sort.ByDistance(Listing.Location origin) ->
          putLocation(
              body.putArray("sort").addObject().putObject("_geo_distance"), LOCATION_FIELD, origin);
    }
    for (Facet facet : search.facets()) {
      renderFacet(facet, body.withObjectProperty("aggs").putObject(facet.getName()));
    }
    return body;
  }

  private static void renderText(TextQuery query, ObjectNode output) {
    boolean isPhrase = query.operator() == TextQuery.Operator.PHRASE;
    ObjectNode options;
    if (query.combination() == TextQuery.Combination.TITLE_ONLY) {
      options = output.putObject(isPhrase ? "match_phrase" : "match").putObject("title");
    } else {
      options = output.putObject("multi_match").put("type", formatName(query.combination()));
      ArrayNode fields = options.putArray("fields");
      query.getFields().forEach(field -> fields.add(field.getPath() + "^" + field.getBoost()));
    }
    options.put("query", query.text());
    if (!isPhrase) {
      options.put("operator", formatName(query.operator()));
    }
    if (query.isFuzzy()) {
      options.put("fuzziness", "AUTO");
    }
  }

  private static void renderFilter(Filter filter, ObjectNode output) {
    switch (filter) {
      case Filter.Terms terms when terms.values().size() == 1 ->
          output.putObject("term").put(terms.field().getPath(), terms.values().getFirst());
      case Filter.Terms terms ->
          terms.values().forEach(output.putObject("terms").putArray(terms.field().getPath())::add);
      case Filter.Range range -> {
        ObjectNode bounds = output.putObject("range").putObject(range.field().getPath());
        bounds.put("gte", range.min());
        if (range.max() != null) {
          bounds.put("lte", range.max());
        }
      }
      case Filter.Circle circle -> {
        ObjectNode options = output.putObject("geo_distance");
        options.put("distance", circle.radiusKilometers() + "km");
        putLocation(options, LOCATION_FIELD, circle.center());
      }
      case Filter.Box box -> {
        ObjectNode corners = output.putObject("geo_bounding_box").putObject(LOCATION_FIELD);
        putLocation(corners, "bottom_left", box.southWest());
        putLocation(corners, "top_right", box.northEast());
      }
      case Filter.Not not -> renderFilter(not.excluded(), output);
    }
  }

  private static void renderFacet(Facet facet, ObjectNode output) {
    switch (facet) {
      case Facet.Terms terms -> output.putObject("terms").put("field", terms.field().getPath());
      case Facet.PriceRanges prices -> {
        ArrayNode ranges =
            output.putObject("range").put("field", NumericField.PRICE.getPath()).putArray("ranges");
        ObjectNode range = ranges.addObject();
        for (long bound : prices.bounds()) {
          range.put("to", bound);
          range = ranges.addObject().put("from", bound);
        }
      }
    }
  }

  private static void putLocation(ObjectNode output, String name, Listing.Location location) {
    output.putObject(name).put("lat", location.lat()).put("lon", location.lon());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
