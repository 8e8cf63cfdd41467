package io.cedarline.cli.bench;

import io.cedarline.cli.run.PhaseResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The headline figures of a run, each with one value for every round. One thread owns it. */
final class Figures {
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();

  void add(String name, double value) {
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  /** Adds the CPU cost of an edit, from a phase without searches. */
  void addEditCost(String prefix, PhaseResult phase) {
    Double cpuSeconds = phase.serverCpuSeconds();
    if (cpuSeconds != null && cpuSeconds > 0 && phase.editCount() > 0) {
      add(prefix + "cpu_micros_per_edit", 1e6 * cpuSeconds / phase.editCount());
      add(prefix + "edits_per_cpu_second", phase.editCount() / cpuSeconds);
    }
  }

  /** Adds the CPU cost of a search: that of {@code mixed}, less its edits at their own cost. */
  void addSearchCost(PhaseResult editsOnly, PhaseResult mixed) {
    Double editCpuSeconds = editsOnly.serverCpuSeconds();
    Double mixedCpuSeconds = mixed.serverCpuSeconds();
    if (editCpuSeconds != null
        && mixedCpuSeconds != null
        && editsOnly.editCount() > 0
        && mixed.searchCount() > 0) {
      double cpuSeconds =
          mixedCpuSeconds - editCpuSeconds * mixed.editCount() / editsOnly.editCount();
      add("cpu_micros_per_search", 1e6 * cpuSeconds / mixed.searchCount());
      add("searches_per_cpu_second", mixed.searchCount() / cpuSeconds);
    }
  }

  Map<String, List<Double>> getValuesByName() {
    return valuesByName;
  }
}
