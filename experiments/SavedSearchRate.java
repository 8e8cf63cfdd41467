import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Loads saved searches into Cedarline or OpenSearch, percolates new listings through HTTP, and
 * checks every listing's matches against a model that shares no code with either engine.
 *
 * <p>Arguments: URL PID SEARCH_COUNT BATCH_SIZE THREAD_COUNT SECONDS SEED. The first of four rounds
 * of SECONDS is the warm-up. Words, brands, categories and cities have Zipf-like frequencies, and a
 * saved search takes its values from a random listing, so popular values are popular in both.
 */
public final class SavedSearchRate {
  private static final int ROUND_COUNT = 4;
  private static final int HITS_PER_PAGE = 10_000;
  private static final int BULK_SIZE = 2000;
  private static final double EARTH_RADIUS_KILOMETERS = 6371.0088;

  /** The engines round coordinates, so a listing this near a radius may match or not. */
  private static final double DISTANCE_TOLERANCE_KILOMETERS = 0.002;

  private static final int ANY = -1;
  private static final String DEFINITION =
      """
      {"settings":{"number_of_shards":%d,"number_of_replicas":0},"mappings":{"properties":{
      "query":{"type":"percolator"},"title":{"type":"text"},"description":{"type":"text"},
      "category":{"type":"keyword"},"brand":{"type":"keyword"},"size":{"type":"keyword"},
      "status":{"type":"keyword"},"price":{"type":"long"},"location":{"type":"geo_point"}}}}""";

  private record Point(double latitude, double longitude) {
    static Point draw(SplittableRandom random) {
      SplittableRandom city = new SplittableRandom(drawRank(random, 3000, 5));
      return new Point(
          city.nextDouble(38, 58) + random.nextGaussian(0, 0.05),
          city.nextDouble(-8, 28) + random.nextGaussian(0, 0.08));
    }

    double computeKilometers(Point other) {
      double north = Math.sin(Math.toRadians(latitude - other.latitude) / 2);
      double east = Math.sin(Math.toRadians(longitude - other.longitude) / 2);
      double scale = Math.cos(Math.toRadians(latitude)) * Math.cos(Math.toRadians(other.latitude));
      return 2 * EARTH_RADIUS_KILOMETERS * Math.asin(Math.sqrt(north * north + scale * east * east));
    }

    String toJson() {
      return "{\"lat\":" + latitude + ",\"lon\":" + longitude + "}";
    }
  }

  private record Listing(
      int[] words, int category, int brand, int size, int price, Point location, boolean isActive) {
    static Listing draw(SplittableRandom random) {
      return new Listing(
          drawWords(random, random.nextInt(4, 10)),
          drawRank(random, 2000, 10),
          drawRank(random, 20_000, 10),
          drawRank(random, 40, 5),
          (int) Math.exp(random.nextGaussian(7.5, 1.1)),
          Point.draw(random),
          random.nextInt(20) > 0);
    }

    String toJson(SplittableRandom random) {
      return """
          {"title":"%s","description":"%s","category":"c%d","brand":"b%d","size":"s%d",\
          "price":%d,"location":%s,"status":"%s"}"""
          .formatted(
              joinWords(words),
              joinWords(drawWords(random, 40)),
              category,
              brand,
              size,
              price,
              location.toJson(),
              isActive ? "active" : "draft");
    }

    boolean hasWord(int word) {
      for (int candidate : words) {
        if (candidate == word) {
          return true;
        }
      }
      return false;
    }
  }

  /** The clauses that a saved search always has. Any may add a price range or exclude a word. */
  private record Shape(
      int percent,
      int wordCount,
      boolean hasCategory,
      boolean hasBrand,
      boolean hasSize,
      boolean hasRadius) {}

  private static final List<Shape> SHAPE_BY_PERCENTILE =
      List.of(
              new Shape(22, 2, false, false, false, false),
              new Shape(8, 3, false, false, false, false),
              new Shape(18, 1, true, false, false, false),
              new Shape(10, 1, false, true, false, false),
              new Shape(12, 0, true, true, false, false),
              new Shape(14, 0, true, true, true, false),
              new Shape(2, 0, false, true, true, false),
              new Shape(5, 1, false, false, false, true),
              new Shape(5, 2, false, false, false, true),
              new Shape(4, 0, true, false, false, true))
          .stream()
          .flatMap(shape -> IntStream.range(0, shape.percent).mapToObj(_ -> shape))
          .toList();

  private record SavedSearch(
      int id,
      int[] words,
      int category,
      int brand,
      int size,
      int minPrice,
      int maxPrice,
      int excludedWord,
      Point origin,
      int radiusKilometers) {
    static SavedSearch draw(int id, SplittableRandom random) {
      Listing model = Listing.draw(random);
      Shape shape = SHAPE_BY_PERCENTILE.get(random.nextInt(100));
      boolean hasPrice = random.nextInt(10) < 6;
      return new SavedSearch(
          id,
          Arrays.stream(model.words).distinct().limit(shape.wordCount).toArray(),
          shape.hasCategory ? model.category : ANY,
          shape.hasBrand ? model.brand : ANY,
          shape.hasSize ? model.size : ANY,
          hasPrice && random.nextInt(3) == 0 ? model.price / 200 * 100 : 0,
          hasPrice ? (model.price / 500 + 1) * 500 : ANY,
          random.nextInt(10) == 0 ? drawWords(random, 1)[0] : ANY,
          model.location,
          shape.hasRadius ? List.of(5, 10, 25, 50).get(random.nextInt(4)) : ANY);
    }

    String toJson() {
      List<String> filters = new ArrayList<>(List.of("{'term':{'status':'active'}}"));
      if (words.length > 0) {
        filters.add("{'match':{'title':{'query':'" + joinWords(words) + "','operator':'and'}}}");
      }
      if (category != ANY) {
        filters.add("{'term':{'category':'c" + category + "'}}");
      }
      if (brand != ANY) {
        filters.add("{'term':{'brand':'b" + brand + "'}}");
      }
      if (size != ANY) {
        filters.add("{'terms':{'size':['s" + size + "','s" + (size + 1) + "']}}");
      }
      if (maxPrice != ANY) {
        filters.add("{'range':{'price':{'gte':" + minPrice + ",'lte':" + maxPrice + "}}}");
      }
      if (radiusKilometers != ANY) {
        filters.add(
            "{'geo_distance':{'distance':'%dkm','location':%s}}"
                .formatted(radiusKilometers, origin.toJson()));
      }
      String exclusion =
          excludedWord == ANY ? "" : ",'must_not':{'match':{'title':'w" + excludedWord + "'}}";
      return ("{'query':{'bool':{'filter':" + filters + exclusion + "}}}").replace('\'', '"');
    }

    /** Returns one value that every matching listing has. */
    String getRequiredValue() {
      if (words.length > 0) {
        return "w" + Arrays.stream(words).max().orElseThrow();
      }
      return brand != ANY ? "b" + brand : "c" + category;
    }

    boolean matches(Listing listing, double extraKilometers) {
      for (int word : words) {
        if (!listing.hasWord(word)) {
          return false;
        }
      }
      return listing.isActive
          && (category == ANY || category == listing.category)
          && (brand == ANY || brand == listing.brand)
          && (size == ANY || size == listing.size || size + 1 == listing.size)
          && (maxPrice == ANY || (minPrice <= listing.price && listing.price <= maxPrice))
          && !listing.hasWord(excludedWord)
          && (radiusKilometers == ANY
              || origin.computeKilometers(listing.location) <= radiusKilometers + extraKilometers);
    }
  }

  private final ApiClient client;
  private final ProcessHandle server;
  private final int batchSize;
  private final int threadCount;
  private final Duration roundDuration;
  private final SplittableRandom seeds;
  private final List<SavedSearch> searches;
  private final Map<String, List<SavedSearch>> searchesByRequiredValue;

  private SavedSearchRate(String[] arguments) {
    client =
        CedarlineClient.create(
                List.of(URI.create(arguments[0])),
                CedarlineClient.DEFAULT_SETTINGS.withTimeout(Duration.ofMinutes(10)))
            .getApiClient();
    server = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
    batchSize = Integer.parseInt(arguments[3]);
    threadCount = Integer.parseInt(arguments[4]);
    roundDuration = Duration.ofSeconds(Long.parseLong(arguments[5]));
    seeds = new SplittableRandom(Long.parseLong(arguments[6]));
    long searchSeed = seeds.nextLong();
    searches =
        IntStream.range(0, Integer.parseInt(arguments[2]))
            .parallel()
            .mapToObj(id -> SavedSearch.draw(id, new SplittableRandom(searchSeed + id)))
            .toList();
    searchesByRequiredValue =
        searches.parallelStream().collect(Collectors.groupingBy(SavedSearch::getRequiredValue));
  }

  public static void main(String[] arguments) throws Exception {
    SavedSearchRate benchmark = new SavedSearchRate(arguments);
    benchmark.loadSearches();
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.measureRound(round == 0 ? "warm-up" : "round " + round);
    }
  }

  /** The probability of a rank is proportional to 1 / (rank + {@code offset}). */
  private static int drawRank(SplittableRandom random, int count, int offset) {
    return (int) (offset * Math.pow(1 + (double) count / offset, random.nextDouble())) - offset;
  }

  private static int[] drawWords(SplittableRandom random, int count) {
    return IntStream.range(0, count).map(_ -> drawRank(random, 200_000, 30)).toArray();
  }

  private static String joinWords(int[] words) {
    return Arrays.stream(words).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
  }

  private record Cost(double seconds, double cpuSeconds) {}

  private Cost runOnAllThreads(Callable<Void> task) throws Exception {
    Duration startCpu = server.info().totalCpuDuration().orElseThrow();
    long startNanos = System.nanoTime();
    try (var threads = Executors.newFixedThreadPool(threadCount)) {
      for (var result : threads.invokeAll(Collections.nCopies(threadCount, task))) {
        result.get();
      }
    }
    return new Cost(
        (System.nanoTime() - startNanos) / 1e9,
        server.info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis() / 1e3);
  }

  private void loadSearches() throws Exception {
    int shardCount = Math.clamp(searches.size() / 250_000, 1, 8);
    client.send("PUT", "/saved", DEFINITION.formatted(shardCount)).checkSuccess();
    AtomicInteger nextId = new AtomicInteger();
    Cost cost =
        runOnAllThreads(
            () -> {
              for (int id; (id = nextId.getAndAdd(BULK_SIZE)) < searches.size(); ) {
                saveSearches(searches.subList(id, Math.min(searches.size(), id + BULK_SIZE)));
              }
              return null;
            });
    client.send("POST", "/saved/_refresh", null).checkSuccess();
    System.out.printf(
        "loaded %d in %.1f s, %.1f CPU s%n", searches.size(), cost.seconds, cost.cpuSeconds);
  }

  private void saveSearches(List<SavedSearch> batch) throws IOException, InterruptedException {
    String body =
        batch.stream()
            .map(search -> "{\"index\":{\"_id\":\"" + search.id + "\"}}\n" + search.toJson() + "\n")
            .collect(Collectors.joining());
    while (true) {
      var response = client.send("POST", "/saved/_bulk?timeout=60s", body);
      if (response.status() != 429) {
        JsonNode result = response.requireSuccess();
        if (!result.path("errors").asBoolean()) {
          return;
        }
        if (!result.findValuesAsText("status").contains("429")) {
          throw new IOException("a saved search was refused: " + result.findValue("error"));
        }
      }
      Thread.sleep(200);
    }
  }

  private void measureRound(String label) throws Exception {
    Map<Listing, List<Integer>> matches = new ConcurrentHashMap<>();
    long endNanos = System.nanoTime() + roundDuration.toNanos();
    long roundSeed = seeds.nextLong();
    AtomicInteger batchCount = new AtomicInteger();
    Cost cost =
        runOnAllThreads(
            () -> {
              while (System.nanoTime() < endNanos) {
                percolateBatch(
                    new SplittableRandom(roundSeed + batchCount.incrementAndGet()), matches);
              }
              return null;
            });
    matches.entrySet().parallelStream()
        .forEach(entry -> checkMatches(entry.getKey(), entry.getValue()));
    System.out.printf(
        "%s: %.1f listings/s, %.1f per CPU s, %.1f matches each, %d checked%n",
        label,
        matches.size() / cost.seconds,
        matches.size() / cost.cpuSeconds,
        matches.values().stream().mapToInt(List::size).average().orElseThrow(),
        matches.size());
  }

  private void percolateBatch(SplittableRandom random, Map<Listing, List<Integer>> matches)
      throws IOException {
    List<Listing> listings =
        IntStream.range(0, batchSize).mapToObj(_ -> Listing.draw(random)).toList();
    listings.forEach(listing -> matches.put(listing, new ArrayList<>()));
    String request =
        """
        {"size":%d,"sort":"_doc","_source":false,"track_total_hits":false,
        "query":{"constant_score":{"filter":{"percolate":{"field":"query","documents":%s}}}}"""
            .formatted(
                HITS_PER_PAGE, listings.stream().map(listing -> listing.toJson(random)).toList());
    String position = "";
    JsonNode hits;
    do {
      hits =
          client
              .send("POST", "/saved/_search", request + position + "}")
              .requireSuccess()
              .at("/hits/hits");
      for (JsonNode hit : hits) {
        for (JsonNode slot : hit.path("fields").path("_percolator_document_slot")) {
          matches.get(listings.get(slot.asInt())).add(hit.path("_id").asInt());
        }
      }
      position = ",\"search_after\":" + hits.path(hits.size() - 1).path("sort");
    } while (hits.size() == HITS_PER_PAGE);
  }

  private void checkMatches(Listing listing, List<Integer> ids) {
    var distinctIds = new HashSet<Integer>();
    for (int id : ids) {
      if (!distinctIds.add(id)
          || !searches.get(id).matches(listing, DISTANCE_TOLERANCE_KILOMETERS)) {
        throw new AssertionError("extra match of " + listing + ": " + searches.get(id).toJson());
      }
    }
    List<String> values = new ArrayList<>(List.of("b" + listing.brand, "c" + listing.category));
    Arrays.stream(listing.words).forEach(word -> values.add("w" + word));
    for (String value : values) {
      for (SavedSearch search : searchesByRequiredValue.getOrDefault(value, List.of())) {
        if (search.matches(listing, -DISTANCE_TOLERANCE_KILOMETERS)
            && !distinctIds.contains(search.id)) {
          throw new AssertionError("missing match of " + listing + ": " + search.toJson());
        }
      }
    }
  }
}
