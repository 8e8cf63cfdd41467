package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.ErrorCause;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.BulkResponse;
import org.opensearch.client.opensearch.core.IndexResponse;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.bulk.BulkOperation;
import org.opensearch.client.opensearch.core.bulk.BulkResponseItem;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.opensearch.indices.stats.IndicesStatsMetric;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** The official OpenSearch Java client, which fails on any missing response field. */
class JavaClientIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  record Listing(String title, String category, int price) {}

  @BeforeAll
  static void connect() {
    HttpHost[] hosts =
        cluster.getNodes().stream().map(n -> HttpHost.create(n.getUrl())).toArray(HttpHost[]::new);
    transport =
        ApacheHttpClient5TransportBuilder.builder(hosts)
            .setMapper(new JacksonJsonpMapper())
            .setCompressionEnabled(true)
            .build();
    client = new OpenSearchClient(transport);
  }

  @AfterAll
  static void disconnect() throws IOException {
    transport.close();
  }

  private static void createIndex(String name) throws IOException {
    client
        .indices()
        .create(
            index ->
                index
                    .index(name)
                    .settings(settings -> settings.numberOfShards(2))
                    .mappings(
                        mappings ->
                            mappings
                                .properties("title", field -> field.text(text -> text))
                                .properties("category", field -> field.keyword(keyword -> keyword))
                                .properties("price", field -> field.integer(integer -> integer))));
  }

  @Test
  void readsClusterAndIndexInformation() throws IOException {
    createIndex("described");
    assertThat(client.ping().value()).isTrue();
    assertThat(client.info().clusterName()).isEqualTo("cedarline");
    assertThat(client.cluster().health(h -> h.waitForStatus(HealthStatus.Green)).numberOfNodes())
        .isEqualTo(3);
    assertThat(client.nodes().info().nodes()).containsOnlyKeys("n0", "n1", "n2");
    assertThat(client.cat().shards(shards -> shards.index("described")).valueBody()).hasSize(6);
    assertThat(
            client
                .indices()
                .get(g -> g.index("described"))
                .get("described")
                .mappings()
                .properties())
        .containsOnlyKeys("title", "category", "price");
    assertThat(client.indices().refresh(r -> r.index("described")).shards().total()).isEqualTo(6);
    assertThat(client.indices().delete(d -> d.index("described")).acknowledged()).isTrue();
    assertThat(client.indices().exists(e -> e.index("described")).value()).isFalse();
  }

  @Test
  void writesAndReadsDocuments() throws IOException {
    createIndex("edited");
    Listing lamp = new Listing("Desk lamp", "home", 20);
    IndexResponse created = client.index(i -> i.index("edited").id("a/1").document(lamp));
    assertThat(created.result()).isEqualTo(Result.Created);
    client.<Listing, Map<String, Integer>>update(
        update ->
            update
                .index("edited")
                .id("a/1")
                .ifSeqNo(created.seqNo())
                .ifPrimaryTerm(created.primaryTerm())
                .doc(Map.of("price", 15)),
        Listing.class);
    assertThat(client.get(g -> g.index("edited").id("a/1"), Listing.class).source())
        .isEqualTo(new Listing("Desk lamp", "home", 15));
    assertThat(client.mget(m -> m.index("edited").ids("a/1", "absent"), Listing.class).docs())
        .extracting(item -> item.result().found())
        .containsExactly(true, false);
    assertThat(client.delete(d -> d.index("edited").id("a/1")).result()).isEqualTo(Result.Deleted);
    assertThat(client.delete(d -> d.index("edited").id("a/1")).result()).isEqualTo(Result.NotFound);
    assertThat(client.exists(e -> e.index("edited").id("a/1")).value()).isFalse();
    assertThatExceptionOfType(OpenSearchException.class)
        .isThrownBy(() -> client.index(i -> i.index("edited").document(Map.of("price", "low"))))
        .satisfies(e -> assertThat(e.error().type()).isEqualTo("mapper_parsing_exception"));
  }

  @Test
  void pagesCollapsesAndHighlights() throws IOException {
    createIndex("paged");
    for (int price : List.of(1, 2)) {
      client.index(i -> i.index("paged").document(new Listing("oak table", "tables", price)));
    }
    client.indices().refresh(r -> r.index("paged"));
    String pointInTime =
        client.createPit(p -> p.index("paged").keepAlive(t -> t.time("1m"))).pitId();

    var hit =
        client
            .search(
                s ->
                    s.pit(Pit.of(p -> p.id(pointInTime)))
                        .query(q -> q.simpleQueryString(text -> text.query("oak").fields("title")))
                        .highlight(h -> h.fields("title", field -> field))
                        .collapse(c -> c.field("category").innerHits(inner -> inner.name("all"))),
                Listing.class)
            .hits()
            .hits()
            .getFirst();
    assertThat(hit.highlight().get("title")).containsExactly("<em>oak</em> table");
    assertThat(hit.innerHits().get("all").hits().hits()).hasSize(2);
    assertThat(client.getAllPits().pits()).hasSize(1);
    assertThat(client.deletePit(d -> d.pitId(pointInTime)).pits().getFirst().successful()).isTrue();

    String scrollId =
        client
            .search(s -> s.index("paged").size(1).scroll(t -> t.time("1m")), Listing.class)
            .scrollId();
    assertThat(client.scroll(s -> s.scrollId(scrollId), Listing.class).hits().hits()).hasSize(1);
    assertThat(client.clearScroll(c -> c.scrollId(scrollId)).numFreed()).isEqualTo(1);
  }

  @Test
  void loadsInBulkAndSearches() throws IOException {
    createIndex("searched");
    List<Listing> listings =
        List.of(
            new Listing("Red bicycle", "sport", 90),
            new Listing("Bicycle helmet", "sport", 15),
            new Listing("Red sofa", "home", 200));
    BulkRequest.Builder bulk = new BulkRequest.Builder().index("searched").refresh(Refresh.WaitFor);
    listings.forEach(listing -> bulk.operations(o -> o.index(i -> i.document(listing))));
    bulk.operations(o -> o.update(u -> u.id("absent").document(Map.of("price", 1))));
    BulkResponse loaded = client.bulk(bulk.build());
    assertThat(loaded.items())
        .extracting(BulkResponseItem::status)
        .containsExactly(201, 201, 201, 404);

    SearchResponse<Listing> found =
        client.search(
            search ->
                search
                    .index("searched")
                    .query(q -> q.match(m -> m.field("title").query(FieldValue.of("bicycle"))))
                    .sort(sort -> sort.field(field -> field.field("price").order(SortOrder.Asc)))
                    .aggregations("categories", a -> a.terms(terms -> terms.field("category"))),
            Listing.class);
    assertThat(found.hits().hits())
        .extracting(Hit::source)
        .containsExactly(listings.get(1), listings.get(0));
    assertThat(found.aggregations().get("categories").sterms().buckets().array())
        .extracting(bucket -> bucket.key() + "=" + bucket.docCount())
        .containsExactly("sport=2");
    assertThat(client.count(count -> count.index("searched")).count()).isEqualTo(3);
  }

  @Test
  void reportsMissingDocumentsAndIndices() throws IOException {
    createIndex("sparse");
    client.indices().putAlias(alias -> alias.index("sparse").name("thin"));
    assertThat(client.indices().existsAlias(alias -> alias.name("thin")).value()).isTrue();
    assertThat(client.indices().existsAlias(alias -> alias.name("absent")).value()).isFalse();
    assertThat(client.get(g -> g.index("thin").id("absent"), Listing.class).found()).isFalse();
    assertThat(
            client
                .msearch(
                    m ->
                        m.searches(s -> s.header(h -> h.index("thin")).body(b -> b.size(1)))
                            .searches(s -> s.header(h -> h.index("absent")).body(b -> b.size(1))),
                    Listing.class)
                .responses())
        .extracting(
            item ->
                item.isFailure() ? item.failure().error().rootCause().getFirst().type() : "found")
        .containsExactly("found", "index_not_found_exception");
  }

  @Test
  void repeatsABulkUnderOneIdempotencyHeader() throws IOException {
    createIndex("repeated");
    OpenSearchClient keyed =
        client.withTransportOptions(
            transport.options().with(options -> options.addHeader("Idempotency-Key", "import-1")));
    BulkRequest bulk =
        BulkRequest.of(
            b ->
                b.index("repeated")
                    .refresh(Refresh.True)
                    .operations(o -> o.index(i -> i.document(new Listing("Sofa", "home", 200)))));
    String id = keyed.bulk(bulk).items().getFirst().id();
    assertThat(keyed.bulk(bulk).items().getFirst().id()).isEqualTo(id);
    assertThat(
            client
                .indices()
                .forcemerge(f -> f.index("repeated").maxNumSegments(1L))
                .shards()
                .successful())
        .isEqualTo(6);
    assertThat(
            client
                .indices()
                .stats(s -> s.index("repeated").metric(IndicesStatsMetric.Docs))
                .all()
                .primaries()
                .docs()
                .count())
        .isEqualTo(1);
  }

  @Test
  void readsTheEarlierResultOfAPartialResend() throws IOException {
    createIndex("resent");
    OpenSearchClient keyed =
        client.withTransportOptions(
            transport.options().with(options -> options.addHeader("Idempotency-Key", "shared")));
    BulkOperation operation =
        BulkOperation.of(o -> o.index(i -> i.index("resent").document(Map.of("n", 1))));
    keyed.bulk(b -> b.operations(operation, operation));

    ErrorCause error = keyed.bulk(b -> b.operations(operation)).items().getFirst().error();

    assertThat(error.metadata().get("earlier_result").toJson().asJsonObject().getString("result"))
        .isEqualTo("created");
  }

  /** The client chooses a parser by the type that {@code typed_keys} gives each aggregation. */
  @Test
  void parsesEveryAggregationType() throws IOException {
    client
        .indices()
        .create(
            index ->
                index
                    .index("faceted")
                    .mappings(
                        mappings ->
                            mappings
                                .properties("place", field -> field.geoPoint(point -> point))
                                .properties("offers", field -> field.nested(nested -> nested))));
    client.index(
        i ->
            i.index("faceted")
                .refresh(Refresh.True)
                .document(
                    Map.of(
                        "tag",
                        "a",
                        "price",
                        7,
                        "weight",
                        1.5,
                        "day",
                        "2026-01-31",
                        "place",
                        "52.5,13.4",
                        "offers",
                        Map.of("price", 5))));
    String body =
"""
{"aggs": {
  "Sterms": {"terms": {"field": "tag.keyword"}},
  "Lterms": {"terms": {"field": "price"}},
  "Dterms": {"terms": {"field": "weight"}},
  "Range": {"range": {"field": "price", "ranges": [{"to": 9}]}},
  "DateRange": {"date_range": {"field": "day", "ranges": [{"to": "now"}]}},
  "GeoDistance": {"geo_distance": {"field": "place", "origin": "52,13", "ranges": [{"to": 9}]}},
  "Histogram": {"histogram": {"field": "price", "interval": 5}},
  "DateHistogram": {"date_histogram": {"field": "day", "calendar_interval": "day"}},
  "Filter": {"filter": {"match_all": {}}},
  "Filters": {"filters": {"filters": {"all": {"match_all": {}}}}},
  "Missing": {"missing": {"field": "price"}},
  "Global": {"global": {}},
  "Nested": {"nested": {"path": "offers"}, "aggs": {"root": {"reverse_nested": {}}}},
  "Min": {"min": {"field": "price"}},
  "Max": {"max": {"field": "unmapped"}},
  "Sum": {"sum": {"field": "price"}},
  "Avg": {"avg": {"field": "price"}},
  "Stats": {"stats": {"field": "day"}},
  "ExtendedStats": {"extended_stats": {"field": "price"}},
  "ValueCount": {"value_count": {"field": "price"}},
  "Cardinality": {"cardinality": {"field": "price"}},
  "TdigestPercentiles": {"percentiles": {"field": "price"}},
  "TdigestPercentileRanks": {"percentile_ranks": {"field": "price", "values": [7]}},
  "TopHits": {"top_hits": {"sort": [{"price": "asc"}], "docvalue_fields": ["price"]}}}}
""";
    SearchRequest request =
        SearchRequest._DESERIALIZER.deserialize(
            transport.jsonpMapper().jsonProvider().createParser(new StringReader(body)),
            transport.jsonpMapper());
    assertThat(
            client
                .search(request.toBuilder().index("faceted").build(), Object.class)
                .aggregations())
        .hasSize(24)
        .allSatisfy((name, aggregate) -> assertThat(aggregate._kind().name()).isEqualTo(name));
  }
}
