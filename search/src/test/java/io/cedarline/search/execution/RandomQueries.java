package io.cedarline.search.execution;

import static io.cedarline.search.execution.Listing.pick;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries together with an evaluator that reads one document at a time. Leaves have
 * constant scores and all factors are dyadic, so expected scores are exact in any order.
 */
final class RandomQueries {
  /** {@code scorer} returns null for a document that does not match. */
  record Case(String json, Function<Listing, Double> scorer) {
    boolean matches(Listing listing) {
      return scorer.apply(listing) != null;
    }
  }

  private record Leaf(String json, Predicate<Listing> predicate) {}

  private final RandomGenerator random;

  RandomQueries(RandomGenerator random) {
    this.random = random;
  }

  Case createQuery(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(7)) {
      case 1, 2, 3 -> createBool(depth - 1);
      case 4 -> createDisMax(depth - 1);
      case 5 -> createBoosting(depth - 1);
      case 6 -> createFunctionScore(depth - 1);
      default -> {
        Leaf leaf = createLeaf();
        double boost = random.nextInt(1, 5);
        yield new Case(
            "{'constant_score':{'filter':%s,'boost':%s}}".formatted(leaf.json(), boost),
            listing -> leaf.predicate().test(listing) ? boost : null);
      }
    };
  }

  /** Returns a query with real scores, for which there is no evaluator. */
  String createScoredQuery() {
    String clauses =
        IntStream.range(0, random.nextInt(1, 4))
            .mapToObj(_ -> createLeaf().json())
            .collect(Collectors.joining(",", "[", "]"));
    return pick(
            List.of("{'bool':{'should':%s}}", "{'bool':{'must':%s}}", "{'dis_max':{'queries':%s}}"),
            random)
        .formatted(clauses);
  }

  private List<Case> createQueries(int depth, int minimumCount, int maximumCount) {
    return IntStream.range(0, random.nextInt(minimumCount, maximumCount + 1))
        .mapToObj(_ -> createQuery(depth))
        .toList();
  }

  private static String toJson(List<Case> cases) {
    return cases.stream().map(Case::json).collect(Collectors.joining(",", "[", "]"));
  }

  private static List<Double> getScores(List<Case> cases, Listing listing) {
    return cases.stream()
        .map(each -> each.scorer().apply(listing))
        .filter(Objects::nonNull)
        .toList();
  }

  private static double computeSum(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).sum();
  }

  private Case createBool(int depth) {
    List<Case> must = createQueries(depth, 0, 1);
    List<Case> filter = createQueries(0, 0, 1);
    List<Case> should = createQueries(depth, 0, 3);
    List<Case> mustNot =
        createQueries(0, must.size() + filter.size() + should.size() == 0 ? 1 : 0, 1);
    int minimum = random.nextInt(should.size() + 1);
    int required =
        must.isEmpty() && filter.isEmpty() && !should.isEmpty() ? Math.max(1, minimum) : minimum;
    return new Case(
        "{'bool':{'must':%s,'filter':%s,'should':%s,'must_not':%s,'minimum_should_match':%d}}"
            .formatted(toJson(must), toJson(filter), toJson(should), toJson(mustNot), minimum),
        listing -> {
          List<Double> mustScores = getScores(must, listing);
          List<Double> shouldScores = getScores(should, listing);
          boolean matches =
              mustScores.size() == must.size()
                  && getScores(filter, listing).size() == filter.size()
                  && getScores(mustNot, listing).isEmpty()
                  && shouldScores.size() >= required;
          return matches ? computeSum(mustScores) + computeSum(shouldScores) : null;
        });
  }

  private Case createDisMax(int depth) {
    List<Case> queries = createQueries(depth, 1, 3);
    double tieBreaker = random.nextInt(3) / 2.0;
    return new Case(
        "{'dis_max':{'queries':%s,'tie_breaker':%s}}".formatted(toJson(queries), tieBreaker),
        listing -> {
          List<Double> scores = getScores(queries, listing);
          if (scores.isEmpty()) {
            return null;
          }
          double best = Collections.max(scores);
          return best + tieBreaker * (computeSum(scores) - best);
        });
  }

  private Case createBoosting(int depth) {
    Case positive = createQuery(depth);
    Case negative = createQuery(0);
    return new Case(
        "{'boosting':{'positive':%s,'negative':%s,'negative_boost':0.5}}"
            .formatted(positive.json(), negative.json()),
        listing -> {
          Double score = positive.scorer().apply(listing);
          return score != null && negative.matches(listing) ? (Double) (score / 2) : score;
        });
  }

  private Case createFunctionScore(int depth) {
    Case query = createQuery(depth);
    Case filter = createQuery(0);
    boolean adds = random.nextBoolean();
    return new Case(
        """
        {'function_score':{'query':%s,'score_mode':'%s','max_boost':4,'functions':[
          {'filter':%s,'weight':2},{'field_value_factor':{'field':'ratings','missing':1}}]}}
        """
            .formatted(query.json(), adds ? "sum" : "multiply", filter.json()),
        listing -> {
          Double score = query.scorer().apply(listing);
          double value = listing.ratings().isEmpty() ? 1 : Collections.min(listing.ratings());
          if (filter.matches(listing)) {
            value = adds ? value + 2 : value * 2;
          }
          return score == null ? null : score * Math.min(4, value);
        });
  }

  private Leaf createLeaf() {
    String word = pick(Listing.WORDS, random);
    String otherWord = pick(Listing.WORDS, random);
    String tag = pick(Listing.TAGS, random);
    long price = random.nextLong(-6, 16);
    String text = word + " " + otherWord;
    String prefix = otherWord.substring(0, 2);
    String id = "d" + random.nextInt(200);
    List<Leaf> leaves =
        List.of(
            new Leaf("{'match_all':{}}", _ -> true),
            new Leaf("{'term':{'unmapped':1}}", _ -> false),
            new Leaf("{'ids':{'values':['%s']}}".formatted(id), each -> each.id().equals(id)),
            new Leaf("{'exists':{'field':'prices'}}", each -> !each.prices().isEmpty()),
            new Leaf("{'term':{'tags':'%s'}}".formatted(tag), each -> each.tags().contains(tag)),
            new Leaf(
                "{'term':{'tags':{'value':'b','case_insensitive':true}}}",
                each -> each.tags().stream().anyMatch("b"::equalsIgnoreCase)),
            new Leaf(
                "{'terms':{'prices':[%d,3]}}".formatted(price),
                each -> each.prices().contains(price) || each.prices().contains(3L)),
            new Leaf(
                "{'range':{'prices':{'gt':%d,'lte':%d}}}".formatted(price, price + 6),
                each ->
                    each.prices().stream().anyMatch(value -> value > price && value <= price + 6)),
            new Leaf(
                "{'prefix':{'title':'%s'}}".formatted(prefix),
                each -> hasPrefix(each.title(), prefix)),
            new Leaf(
                "{'wildcard':{'title':'*a?'}}",
                each -> each.title().stream().anyMatch(term -> term.matches(".*a."))),
            new Leaf(
                "{'fuzzy':{'title':'raed'}}",
                each -> !Collections.disjoint(each.title(), List.of("red", "reed", "read"))),
            new Leaf(
                "{'match':{'title':'%s'}}".formatted(text),
                each -> each.title().contains(word) || each.title().contains(otherWord)),
            new Leaf(
                "{'match':{'title':{'query':'%s','operator':'and'}}}".formatted(text),
                each -> each.title().containsAll(List.of(word, otherWord))),
            new Leaf(
                "{'match_phrase':{'title':'%s'}}".formatted(text),
                each -> Collections.indexOfSubList(each.title(), List.of(word, otherWord)) >= 0),
            new Leaf(
                "{'match_phrase_prefix':{'title':'%s %s'}}".formatted(word, prefix),
                each -> (" " + String.join(" ", each.title())).contains(" " + word + " " + prefix)),
            new Leaf(
                "{'match_bool_prefix':{'title':'%s %s'}}".formatted(word, prefix),
                each -> each.title().contains(word) || hasPrefix(each.title(), prefix)),
            new Leaf(
                "{'multi_match':{'query':'ab','fields':['t*']}}",
                each -> each.tags().contains("ab")));
    return pick(leaves, random);
  }

  private static boolean hasPrefix(List<String> terms, String prefix) {
    return terms.stream().anyMatch(term -> term.startsWith(prefix));
  }
}
