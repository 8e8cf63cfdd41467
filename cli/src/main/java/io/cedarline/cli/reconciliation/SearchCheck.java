package io.cedarline.cli.reconciliation;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.reconciliation.OrderCheck.Hit;
import io.cedarline.cli.reconciliation.TextModel.Occurrence;
import io.cedarline.cli.workload.Listing;
import io.cedarline.cli.workload.Search;
import io.cedarline.cli.workload.Sort;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one search on every listing that it is offered, and compares the server's answer with
 * each match as it arrives. It keeps only counts and the first problem. Thread-safe.
 */
final class SearchCheck {
  private final SearchAnswer answer;
  private final Search search;
  private final @Nullable TextModel text;
  private final Set<String> returnedIds = new HashSet<>();
  private final List<Hit> hits = new ArrayList<>();
  private final OrderCheck order;
  private final List<FacetCheck> facets;
  private final LongAdder matchCount = new LongAdder();
  private final LongAdder uncertainCount = new LongAdder();
  private final AtomicReference<@Nullable String> firstProblem = new AtomicReference<>();

  /** {@code listingsById} has the current version of each returned hit that exists. */
  SearchCheck(
      SearchAnswer answer,
      @Nullable TextModel text,
      @Nullable ScoreBounds bounds,
      Map<String, AnalyzedListing> listingsById) {
    this.answer = answer;
    this.text = text;
    search = answer.search();
    for (JsonNode returned : answer.getHits()) {
      addHit(returned, listingsById.get(returned.path("_id").asText()));
    }
    order =
        switch (search.sort()) {
          case Sort.ByScore _ -> new ScoreOrderCheck(hits, Objects.requireNonNull(text), bounds);
          case Sort.ByField sort -> KeyOrderCheck.ofField(hits, sort);
          case Sort.ByDistance sort -> KeyOrderCheck.ofDistance(hits, sort);
        };
    order.checkHits(this::reportProblem);
    facets = search.facets().stream().map(FacetCheck::new).toList();
  }

  private void addHit(JsonNode returned, @Nullable AnalyzedListing listing) {
    if (!returnedIds.add(returned.path("_id").asText())) {
      reportProblem("hit " + returned + " is repeated");
    } else if (listing == null
        || evaluateQuery(listing, text == null ? List.of() : text.findOccurrences(listing))
            == Match.NO) {
      reportProblem("hit " + returned + " does not match, or does not exist");
    } else {
      checkSource(returned, listing.listing());
      hits.add(new Hit(returned, listing));
    }
  }

  private void checkSource(JsonNode returned, Listing listing) {
    JsonNode source = returned.path("_source");
    if (source.size() != 3
        || !source.path("title").asText().equals(listing.title())
        || source.path("price").asLong() != listing.price()
        || !source.path("condition").asText().equals(listing.condition())) {
      reportProblem("hit " + returned + " differs from " + Json.MAPPER.valueToTree(listing));
    }
  }

  private Match evaluateQuery(AnalyzedListing listing, List<Occurrence> occurrences) {
    Match match = text == null ? Match.YES : text.evaluateQuery(listing, occurrences);
    return match == Match.NO
        ? match
        : match.and(FilterModel.evaluateFilters(search.filters(), listing.listing()));
  }

  /** {@code occurrences} are all those of this search's terms in the listing. */
  void offerListing(AnalyzedListing listing, List<Occurrence> occurrences) {
    Match match = evaluateQuery(listing, occurrences);
    if (match == Match.MAYBE) {
      uncertainCount.increment();
    } else if (match == Match.YES) {
      matchCount.increment();
      facets.forEach(facet -> facet.addMatch(listing.listing()));
      if (firstProblem.get() == null && !returnedIds.contains(listing.id())) {
        checkOmitted(listing, occurrences);
      }
    }
  }

  private void checkOmitted(AnalyzedListing listing, List<Occurrence> occurrences) {
    if (hits.size() < Search.PAGE_SIZE) {
      reportProblem(
          "%d hits were returned, but [%s] matches too".formatted(hits.size(), listing.id()));
    } else {
      order.checkOmitted(listing, occurrences, this::reportProblem);
    }
  }

  /** Returns what is wrong with the answer, once every listing has been offered. */
  Optional<String> findProblem() {
    if (hits.size() > Search.PAGE_SIZE) {
      reportProblem(hits.size() + " hits were returned");
    }

    checkMatchCount(answer.matchCount());
    if (!facets.isEmpty()) {
      checkMatchCount(answer.response().at("/hits/total/value").asLong(-1));
    }
    facets.forEach(facet -> facet.checkResponse(answer.response(), this::reportProblem));
    return Optional.ofNullable(firstProblem.get())
        .map(problem -> problem + ", for " + search.toJson());
  }

  private void checkMatchCount(long returnedCount) {
    if (returnedCount < matchCount.sum()
        || returnedCount > matchCount.sum() + uncertainCount.sum()) {
      reportProblem(
          "the count is %d, but %d listings match".formatted(returnedCount, matchCount.sum()));
    }
  }

  private void reportProblem(String problem) {
    firstProblem.compareAndSet(null, problem);
  }
}
