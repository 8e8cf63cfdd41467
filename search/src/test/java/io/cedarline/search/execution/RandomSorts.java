package io.cedarline.search.execution;

import static io.cedarline.search.execution.Listing.pick;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Generates sort clauses together with the comparators that they stand for. */
final class RandomSorts {
  record Case(String json, Comparator<Listing> comparator) {}

  static final Comparator<Listing> DOCUMENT_ORDER =
      Comparator.comparingLong(Listing::getRoutingHash).thenComparing(Listing::id);

  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);

  private RandomSorts() {}

  static Case createClause(RandomGenerator random, Function<Listing, Double> scorer) {
    boolean descending = random.nextBoolean();
    String order = descending ? "desc" : "asc";
    String missing = pick(List.of("_first", "_last", "2"), random);
    int kind = random.nextInt(5);
    if (kind == 0) {
      return new Case(
          "{'_score':'%s'}".formatted(order), orient(Comparator.comparing(scorer), descending));
    }
    String field = kind == 1 ? "tags" : kind == 2 ? "ratings" : "prices";
    String mode =
        pick(
            kind == 1 ? List.of("min", "max") : List.of("min", "max", "sum", "avg", "median"),
            random);
    String json =
        "{'%s':{'order':'%s','mode':'%s','missing':'%s'}}".formatted(field, order, mode, missing);
    if (kind == 1) {
      Comparator<String> selection = mode.equals("min") ? UTF8_ORDER : UTF8_ORDER.reversed();
      return new Case(
          json,
          compareValues(
              each -> each.tags().stream().min(selection).orElse(missing.equals("2") ? "2" : null),
              orient(UTF8_ORDER, descending),
              missing));
    }
    return new Case(
        json,
        compareValues(
            each -> {
              List<? extends Number> values = kind == 2 ? each.ratings() : each.prices();
              if (values.isEmpty()) {
                return missing.equals("2") ? (Double) 2.0 : null;
              }
              double value =
                  reduce(values.stream().mapToDouble(Number::doubleValue).sorted().toArray(), mode);
              return kind == 2 ? value : (double) Math.round(value);
            },
            orient(Comparator.<Double>naturalOrder(), descending),
            missing));
  }

  /** Returns a clause that no two documents tie on. */
  static Case createUniqueClause(RandomGenerator random) {
    boolean descending = random.nextBoolean();
    boolean byId = random.nextBoolean();
    return new Case(
        "{'%s':'%s'}".formatted(byId ? "_id" : "_doc", descending ? "desc" : "asc"),
        orient(byId ? Comparator.comparing(Listing::id) : DOCUMENT_ORDER, descending));
  }

  private static double reduce(double[] sorted, String mode) {
    int count = sorted.length;
    return switch (mode) {
      case "min" -> sorted[0];
      case "max" -> sorted[count - 1];
      case "sum" -> Arrays.stream(sorted).sum();
      case "avg" -> Arrays.stream(sorted).sum() / count;
      default -> count % 2 == 1 ? sorted[count / 2] : (sorted[0] + sorted[1]) / 2;
    };
  }

  private static <T> Comparator<Listing> compareValues(
      Function<Listing, T> key, Comparator<T> order, String missing) {
    return Comparator.comparing(
        key, missing.equals("_first") ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
  }

  private static <T> Comparator<T> orient(Comparator<T> ascending, boolean descending) {
    return descending ? ascending.reversed() : ascending;
  }
}
