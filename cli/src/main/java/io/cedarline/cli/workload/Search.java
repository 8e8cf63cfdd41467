package io.cedarline.cli.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.List;

/**
 * One search for active listings.
 *
 * @param terms must all be in the title, if the kind matches titles
 * @param sample a listing of the catalog, from which the filter values are taken
 */
public record Search(SearchKind kind, List<String> terms, Listing sample) {
  public static final int PAGE_SIZE = 24;
  public static final int RADIUS_KILOMETERS = 25;

  public long getMinPrice() {
    return sample.price() / 1000 * 500;
  }

  public long getMaxPrice() {
    return (sample.price() / 500 + 1) * 1000;
  }

  /** Returns the request body. */
  public ObjectNode toJson() {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.put("size", PAGE_SIZE).put("track_total_hits", kind == SearchKind.FACETED);
    body.putArray("_source").add("title").add("price").add("condition");
    ObjectNode bool = body.putObject("query").putObject("bool");
    if (kind.matchesTitle()) {
      ObjectNode match = bool.putObject("must").putObject("match").putObject("title");
      match.put("query", String.join(" ", terms)).put("operator", "and");
    }
    addFilters(bool.putArray("filter"));
    switch (kind.getOrder()) {
      case NEWEST_FIRST -> body.putArray("sort").addObject().put("created_at", "desc");
      case CHEAPEST_FIRST -> body.putArray("sort").addObject().put("price", "asc");
      case SCORE -> {}
    }
    if (kind == SearchKind.FACETED) {
      ObjectNode aggregations = body.putObject("aggs");
      for (String field : List.of("brand", "condition")) {
        aggregations.putObject(field).putObject("terms").put("field", field);
      }
    }
    return body;
  }

  private void addFilters(ArrayNode filters) {
    addTermFilter(filters, "status", Listing.ACTIVE);
    switch (kind) {
      case FILTERED -> {
        ObjectNode range = filters.addObject().putObject("range").putObject("price");
        range.put("gte", getMinPrice()).put("lte", getMaxPrice());
        addTermFilter(filters, "condition", sample.condition());
      }
      case BROWSE -> addTermFilter(filters, "category", sample.category());
      case SELLER -> addTermFilter(filters, "seller_id", sample.sellerId());
      case NEARBY -> {
        ObjectNode circle = filters.addObject().putObject("geo_distance");
        circle.put("distance", RADIUS_KILOMETERS + "km");
        circle
            .putObject("location")
            .put("lat", sample.location().lat())
            .put("lon", sample.location().lon());
      }
      case RELEVANCE, NEWEST, CHEAPEST, FACETED -> {}
    }
  }

  private static void addTermFilter(ArrayNode filters, String field, String value) {
    filters.addObject().putObject("term").put(field, value);
  }
}
