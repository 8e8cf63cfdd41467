package io.cedarline.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A search response. {@code body} has everything, including totals and aggregations. */
public record SearchResult(JsonNode body) {
  /**
   * One hit.
   *
   * @param score NaN if the search computed no scores
   * @param sort the values for {@code search_after}, or a missing node
   */
  public record Hit(String id, double score, JsonNode source, JsonNode sort) {}

  public List<Hit> getHits() {
    return body.at("/hits/hits").valueStream().map(SearchResult::parseHit).toList();
  }

  private static Hit parseHit(JsonNode hit) {
    return new Hit(
        hit.path("_id").asText(),
        hit.path("_score").asDouble(Double.NaN),
        hit.path("_source"),
        hit.path("sort"));
  }
}
