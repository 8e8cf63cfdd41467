package io.cedarline.cli.reconciliation;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.workload.Listing;
import io.cedarline.cli.workload.Search;
import io.cedarline.cli.workload.SearchKind;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one search on every listing that it is offered, and checks the server's answer. It
 * keeps the returned hits, and a summary of the matches that were omitted. Thread-safe.
 */
final class SearchCheck {
  private static final double EARTH_RADIUS_METERS = 6_371_008.7714;

  /** Servers quantize coordinates, so a listing this near to the circle may or may not match. */
  private static final double BOUNDARY_METERS = 1;

  /** Covers the rounding of a score to a float. */
  private static final double SCORE_TOLERANCE = 1e-4;

  private enum Match {
    NO,
    BOUNDARY,
    YES
  }

  private record Hit(Listing listing, TitleProfile profile) {}

  private final SearchAnswer answer;
  private final Search search;
  private final JsonNode returnedHits;
  private final Set<String> returnedIds;
  private final List<FacetCheck> facets;
  private final Map<String, Hit> matchingHits = new HashMap<>();
  private final Set<TitleProfile> omittedProfiles = new HashSet<>();
  private long minOmittedSortKey = Long.MAX_VALUE;
  private long matchCount;
  private long boundaryCount;

  SearchCheck(SearchAnswer answer) {
    this.answer = answer;
    search = answer.search();
    returnedHits = answer.response().path("hits").path("hits");
    returnedIds =
        returnedHits.valueStream().map(hit -> hit.path("_id").asText()).collect(Collectors.toSet());
    facets =
        search.kind() == SearchKind.FACETED
            ? List.of(
                new FacetCheck("brand", Listing::brand),
                new FacetCheck("condition", Listing::condition))
            : List.of();
  }

  Search getSearch() {
    return search;
  }

  void offerListing(String id, Listing listing, List<String> words, int shard) {
    Match match = evaluateQuery(listing, words);
    if (match != Match.NO) {
      addMatch(id, new Hit(listing, TitleProfile.create(shard, words, search.terms())), match);
    }
  }

  private Match evaluateQuery(Listing listing, List<String> words) {
    Listing sample = search.sample();
    boolean passesFilter =
        switch (search.kind()) {
          case FILTERED ->
              listing.price() >= search.getMinPrice()
                  && listing.price() <= search.getMaxPrice()
                  && listing.condition().equals(sample.condition());
          case BROWSE -> listing.category().equals(sample.category());
          case SELLER -> listing.sellerId().equals(sample.sellerId());
          case RELEVANCE, NEWEST, CHEAPEST, NEARBY, FACETED -> true;
        };
    if (!passesFilter
        || !listing.status().equals(Listing.ACTIVE)
        || (search.kind().matchesTitle() && !words.containsAll(search.terms()))) {
      return Match.NO;
    }
    if (search.kind() != SearchKind.NEARBY) {
      return Match.YES;
    }
    double excess =
        computeDistanceMeters(sample.location(), listing.location())
            - Search.RADIUS_KILOMETERS * 1000;
    if (Math.abs(excess) <= BOUNDARY_METERS) {
      return Match.BOUNDARY;
    }
    return excess < 0 ? Match.YES : Match.NO;
  }

  private static double computeDistanceMeters(Listing.Location from, Listing.Location to) {
    double latitudeSine = Math.sin(Math.toRadians(to.lat() - from.lat()) / 2);
    double longitudeSine = Math.sin(Math.toRadians(to.lon() - from.lon()) / 2);
    double cosines = Math.cos(Math.toRadians(from.lat())) * Math.cos(Math.toRadians(to.lat()));
    double haversine = latitudeSine * latitudeSine + cosines * longitudeSine * longitudeSine;
    return 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(haversine));
  }

  private synchronized void addMatch(String id, Hit hit, Match match) {
    if (returnedIds.contains(id)) {
      matchingHits.put(id, hit);
    } else if (match == Match.YES) {
      omittedProfiles.add(hit.profile());
      minOmittedSortKey = Math.min(minOmittedSortKey, getSortKey(hit.listing()));
    }
    if (match == Match.YES) {
      matchCount++;
    } else {
      boundaryCount++;
    }
    facets.forEach(facet -> facet.addMatch(hit.listing()));
  }

  /** Hits that are sorted by a field have ascending keys. */
  private long getSortKey(Listing listing) {
    return search.kind().getOrder() == SearchKind.Order.NEWEST_FIRST
        ? -listing.createdAt()
        : listing.price();
  }

  /**
   * Reports what is wrong with the answer, once every listing has been offered.
   *
   * @param statistics null if they give no bound on scores
   */
  synchronized void checkAnswer(@Nullable TitleStatistics statistics, Consumer<String> problems) {
    checkMatchCount(answer.matchCount(), problems);
    if (search.kind() == SearchKind.FACETED) {
      checkMatchCount(answer.response().at("/hits/total/value").asLong(-1), problems);
    }
    facets.forEach(facet -> facet.checkResponse(answer.response(), problems));
    int hitCount = returnedHits.size();
    if (returnedIds.size() != hitCount) {
      problems.accept("a hit is repeated");
    }
    if (hitCount > Search.PAGE_SIZE
        || (hitCount < Search.PAGE_SIZE && !omittedProfiles.isEmpty())) {
      problems.accept(
          "%d hits were returned, but %d listings match".formatted(hitCount, matchCount));
    }
    List<Hit> hits = new ArrayList<>();
    for (JsonNode returned : returnedHits) {
      Hit hit = matchingHits.get(returned.path("_id").asText());
      if (hit == null) {
        problems.accept("hit " + returned + " does not match, or does not exist");
        return;
      }
      checkSource(returned, hit.listing(), problems);
      hits.add(hit);
    }
    if (search.kind().getOrder() != SearchKind.Order.SCORE) {
      checkFieldOrder(hits, problems);
      return;
    }
    checkScoreOrder(hits, problems);
    if (statistics != null && hitCount > 0) {
      checkLastScore(statistics, problems);
    }
  }

  private void checkMatchCount(long returnedCount, Consumer<String> problems) {
    if (returnedCount < matchCount || returnedCount > matchCount + boundaryCount) {
      problems.accept(
          "the count is %d, but %d listings match".formatted(returnedCount, matchCount));
    }
  }

  private static void checkSource(JsonNode returned, Listing listing, Consumer<String> problems) {
    JsonNode source = returned.path("_source");
    if (source.size() != 3
        || !source.path("title").asText().equals(listing.title())
        || source.path("price").asLong() != listing.price()
        || !source.path("condition").asText().equals(listing.condition())) {
      problems.accept("hit " + returned + " differs from " + Json.MAPPER.valueToTree(listing));
    }
  }

  private void checkFieldOrder(List<Hit> hits, Consumer<String> problems) {
    long previousKey = Long.MIN_VALUE;
    for (int rank = 0; rank < hits.size(); rank++) {
      long key = getSortKey(hits.get(rank).listing());
      if (key < previousKey || key > minOmittedSortKey) {
        problems.accept(
            "hit " + returnedHits.get(rank) + " is out of order, or displaces a better one");
      }
      previousKey = key;
    }
  }

  private void checkScoreOrder(List<Hit> hits, Consumer<String> problems) {
    for (int rank = 0; rank < hits.size(); rank++) {
      TitleProfile profile = hits.get(rank).profile();
      if ((rank > 0 && getScore(rank) > getScore(rank - 1))
          || hits.stream().skip(rank).anyMatch(later -> later.profile().dominates(profile))
          || omittedProfiles.stream().anyMatch(omitted -> omitted.dominates(profile))) {
        problems.accept(
            "hit " + returnedHits.get(rank) + " ranks above a title that scores higher");
      }
    }
  }

  private void checkLastScore(TitleStatistics statistics, Consumer<String> problems) {
    double lastScore = getScore(returnedHits.size() - 1);
    for (TitleProfile omitted : omittedProfiles) {
      double minScore = statistics.computeMinScore(search.terms(), omitted);
      if (minScore > lastScore * (1 + SCORE_TOLERANCE)) {
        problems.accept(
            "the last score is %s, but the omitted %s scores at least %s"
                .formatted(lastScore, omitted, minScore));
        return;
      }
    }
  }

  private double getScore(int rank) {
    return returnedHits.get(rank).path("_score").asDouble();
  }
}
