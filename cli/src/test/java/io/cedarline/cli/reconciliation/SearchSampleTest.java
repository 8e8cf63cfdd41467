package io.cedarline.cli.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.workload.Listing;
import io.cedarline.cli.workload.Search;
import io.cedarline.cli.workload.SearchKind;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Listings 0 to 29 match "lamp"; those below 24 have shorter titles, and the price rises with the
 * number. The others do not match. Even and odd numbers are on different shards.
 */
class SearchSampleTest {
  private static final int LISTING_COUNT = 300;
  private static final int MATCH_COUNT = 30;
  private static final double SHORT_TITLE_SCORE = 1.1;

  private final ObjectNode response = Json.MAPPER.createObjectNode();
  private final ArrayNode hits = response.putObject("hits").putArray("hits");
  private long matchCount = MATCH_COUNT;
  private long documentCount = LISTING_COUNT;

  SearchSampleTest() {
    IntStream.range(0, Search.PAGE_SIZE)
        .forEach(number -> hits.add(createHit(number, SHORT_TITLE_SCORE)));
    response.withObjectProperty("hits").putObject("total").put("value", MATCH_COUNT);
    putFacet("brand", "acme", MATCH_COUNT);
    putFacet("condition", "good", MATCH_COUNT);
  }

  private static Listing createListing(int number) {
    String title =
        number < Search.PAGE_SIZE
            ? "desk lamp"
            : number < MATCH_COUNT ? "old red desk lamp" : "oak table";
    return new Listing(
        title,
        "",
        "c1",
        "acme",
        "good",
        Listing.ACTIVE,
        "s1",
        number,
        new Listing.Location(50, 10),
        number);
  }

  private static ObjectNode createHit(int number, double score) {
    Listing listing = createListing(number);
    ObjectNode hit =
        Json.MAPPER.createObjectNode().put("_id", Integer.toString(number)).put("_score", score);
    hit.putObject("_source")
        .put("title", listing.title())
        .put("price", listing.price())
        .put("condition", "good");
    return hit;
  }

  private void putFacet(String field, String value, int count) {
    response
        .withObjectProperty("aggregations")
        .putObject(field)
        .putArray("buckets")
        .addObject()
        .put("key", value)
        .put("doc_count", count);
  }

  private String checkAnswer(SearchKind kind) {
    Search search = new Search(kind, List.of("lamp"), createListing(0));
    SearchSample sample =
        new SearchSample(
            List.of(new SearchAnswer(search, response, matchCount)),
            new ShardLayout(2, id -> Integer.parseInt(id) % 2, false));
    IntStream.range(0, LISTING_COUNT)
        .forEach(
            number -> sample.observeVersion(Integer.toString(number), createListing(number), true));
    sample.observeVersion("7000", createListing(0), false);
    Findings findings = new Findings();
    sample.checkAnswers(documentCount, findings);
    return String.join("\n", findings.getExamples());
  }

  @Test
  void acceptsRightAnswers() {
    for (SearchKind kind :
        List.of(SearchKind.RELEVANCE, SearchKind.CHEAPEST, SearchKind.NEARBY, SearchKind.FACETED)) {
      assertThat(checkAnswer(kind)).isEmpty();
    }
  }

  @Test
  void findsAHitThatDoesNotMatch() {
    hits.set(5, createHit(100, SHORT_TITLE_SCORE));
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("does not match");
  }

  @Test
  void findsADeletedHit() {
    hits.set(5, createHit(0, SHORT_TITLE_SCORE).put("_id", "7000"));
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("does not exist");
  }

  @Test
  void findsARepeatedHit() {
    hits.set(5, hits.get(4));
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("repeated");
  }

  @Test
  void findsAShortPage() {
    hits.remove(23);
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("23 hits were returned");
  }

  @Test
  void findsAStaleSource() {
    hits.get(3).withObjectProperty("_source").put("price", 99);
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("differs from");
  }

  @Test
  void findsAWorseHitInPlaceOfABetterOne() {
    hits.set(23, createHit(25, SHORT_TITLE_SCORE));
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("ranks above");
    assertThat(checkAnswer(SearchKind.CHEAPEST)).contains("displaces a better one");
  }

  @Test
  void findsAWrongSortDirection() {
    assertThat(checkAnswer(SearchKind.NEWEST)).contains("out of order");
  }

  @Test
  void findsABetterHitThatIsOmittedOnAnotherShard() {
    hits.set(23, createHit(24, 0.7));
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("scores at least");
  }

  @Test
  void findsAWrongMatchCount() {
    matchCount--;
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("the count is 29");
  }

  @Test
  void findsALostDocument() {
    documentCount--;
    assertThat(checkAnswer(SearchKind.RELEVANCE)).contains("the index has 299 documents");
  }

  @Test
  void findsAWrongFacetCount() {
    putFacet("brand", "acme", MATCH_COUNT - 1);
    assertThat(checkAnswer(SearchKind.FACETED)).contains("facet [brand]");
  }
}
