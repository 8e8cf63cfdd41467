package io.cedarline.server.metrics;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The gauges of one scrape. One thread owns an instance. */
final class Gauges {
  private final Map<String, GaugeSnapshot.Builder> builders = new TreeMap<>();

  /** Adds one series to the gauge {@code cedarline_<name>}. */
  void add(String name, String help, Labels labels, double value) {
    builders
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("cedarline_" + name).help(help))
        .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  /** Adds a series for each of {@code states}, with its name as a label. */
  <S extends Enum<S>> void addPerState(
      String name, String help, Labels labels, S[] states, ToLongFunction<S> value) {
    for (S state : states) {
      Labels stateLabels = labels.add("state", state.name().toLowerCase(Locale.ROOT));
      add(name, help, stateLabels, (double) value.applyAsLong(state));
    }
  }

  List<GaugeSnapshot> getSnapshots() {
    return builders.values().stream().map(GaugeSnapshot.Builder::build).toList();
  }
}
