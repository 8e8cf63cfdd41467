package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.search.aggregation.Partial.Statistics;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** {@code stats}, {@code min}, {@code max}, {@code sum}, {@code avg} or {@code value_count}. */
record MetricAggregation(String type, ValueOptions values) implements Aggregation {
  private static final List<String> NUMBER_STATISTICS = List.of("min", "max", "avg", "sum");

  @Override
  public Aggregator createAggregator(CollectionContext context) {
    ValueSource source = new ValueSource(values, context);
    StatisticsTable table = new StatisticsTable(context);
    boolean countsOnly = type.equals("value_count");
    return new Aggregator() {
      @Override
      public Leaf openLeaf(LeafReaderContext leaf) throws IOException {
        return source.openBatches(leaf, () -> openSingleLeaf(leaf), table::addRun);
      }

      private Leaf openSingleLeaf(LeafReaderContext leaf) throws IOException {
        ValueSource.Values numbers = source.openNumbers(leaf);
        return (doc, owner) -> {
          for (int i = numbers.advance(doc); i > 0; i--) {
            table.addNumber(owner, countsOnly ? 0 : numbers.nextDouble());
          }
        };
      }

      @Override
      public @Nullable Summarizer findSummarizer() throws IOException {
        Object key = source.findSummaryKey();
        return key == null ? null : new Summarizer(key, table::exportSummary, table::mergeSummary);
      }

      @Override
      public Partial buildPartial(int owner) {
        return table.getStatistics(owner);
      }
    };
  }

  @Override
  public String getTypeName(RenderContext context) {
    return type;
  }

  @Override
  public void render(List<Partial> partials, RenderContext context, ObjectNode output) {
    Statistics total = merge(partials);
    ValueFormat format = context.getFormat(values);
    switch (type) {
      case "value_count" -> output.put("value", total.count());
      case "stats" -> {
        output.put("count", total.count());
        NUMBER_STATISTICS.forEach(name -> putStatistic(output, name, name, total, format));
      }
      default -> putStatistic(output, "value", type, total, format);
    }
  }

  private static void putStatistic(
      ObjectNode output, String key, String statistic, Statistics total, ValueFormat format) {
    double value = getStatistic(total, statistic);
    if (total.count() == 0 && !statistic.equals("sum")) {
      output.putNull(key);
      return;
    }
    output.put(key, value);
    if (total.count() > 0 || key.equals("value")) {
      format.putFormattedValue(output, key, value);
    }
  }

  static Statistics merge(List<Partial> partials) {
    List<Statistics> parts = Partial.castAll(partials, Statistics.class);
    return new Statistics(
        parts.stream().mapToLong(Statistics::count).sum(),
        parts.stream().mapToDouble(Statistics::sum).sum(),
        parts.stream().mapToDouble(Statistics::minimum).reduce(Double.POSITIVE_INFINITY, Math::min),
        parts.stream()
            .mapToDouble(Statistics::maximum)
            .reduce(Double.NEGATIVE_INFINITY, Math::max));
  }

  private static double getStatistic(Statistics total, String name) {
    return switch (name) {
      case "min" -> total.minimum();
      case "max" -> total.maximum();
      case "sum" -> total.sum();
      case "avg" -> total.sum() / total.count();
      default -> (double) total.count();
    };
  }

  @Override
  public @Nullable ToDoubleFunction<List<Partial>> findOrderValue(String path) {
    boolean isStats = type.equals("stats");
    if (!path.matches(isStats ? "\\.(count|min|max|avg|sum)" : "(\\.value)?")) {
      return null;
    }
    String statistic = isStats ? path.substring(1) : type;
    return partials -> getStatistic(merge(partials), statistic);
  }
}
