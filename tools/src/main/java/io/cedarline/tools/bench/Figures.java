package io.cedarline.tools.bench;

import io.cedarline.tools.run.LatencySummary;
import io.cedarline.tools.run.PhaseResult;
import io.cedarline.tools.run.ProcessMemory;
import io.cedarline.tools.run.WindowSummary;
import io.cedarline.tools.workload.SearchMix;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** The headline figures of a run, each with one value for every round. One thread owns it. */
final class Figures {
  private static final String HITS_SUFFIX = "_hits";

  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();

  private String namePrefix = "";

  /** Applies to the figures that are added from now on. */
  void setNamePrefix(String newPrefix) {
    namePrefix = newPrefix;
  }

  void add(String name, double value) {
    valuesByName.computeIfAbsent(namePrefix + name, _ -> new ArrayList<>()).add(value);
  }

  void addSecondsSince(String name, long startNanos) {
    add(name, (System.nanoTime() - startNanos) / 1e9);
  }

  /** Adds what the event {@code name} did to the traffic of {@code disturbed}. */
  void addEventEffects(String name, @Nullable PhaseResult quiet, PhaseResult disturbed) {
    add(name + "_failures", (double) disturbed.failureCount());
    add(name + "_max_write_millis", disturbed.getMaxAcknowledgementMillis());
    if (quiet != null) {
      addP99(name + "_quiet_search", quiet, LatencySummary.ALL_SEARCHES);
    }
    addP99(name + "_search", disturbed, LatencySummary.ALL_SEARCHES);
    disturbed.windows().stream()
        .filter(window -> window.searchCount() > 0)
        .mapToDouble(WindowSummary::searchP99Millis)
        .max()
        .ifPresent(millis -> add(name + "_worst_window_search_p99_millis", millis));
    addP99(name + "_failed_search", disturbed, LatencySummary.FAILED_SEARCHES);
  }

  /** Adds the CPU cost of an edit, from a phase without searches. */
  void addEditCost(String prefix, PhaseResult phase) {
    Double cpuSeconds = phase.serverCpuSeconds();
    if (cpuSeconds != null && cpuSeconds > 0 && phase.editCount() > 0) {
      add(prefix + "cpu_micros_per_edit", 1e6 * cpuSeconds / phase.editCount());
      add(prefix + "edits_per_cpu_second", phase.editCount() / cpuSeconds);
    }
  }

  /** Adds the CPU cost of a search, and what the nodes' counters say about it. */
  void addSearchCost(PhaseResult editsOnly, PhaseResult mixed) {
    computeSearchMicros(editsOnly, mixed)
        .ifPresent(
            micros -> {
              add("cpu_micros_per_search", micros);
              add("searches_per_cpu_second", 1e6 / micros);
            });
    addCostWithEdits(mixed);
    addQueryCost("", mixed);
    mixed.searchCounters().keySet().stream()
        .filter(name -> name.endsWith(HITS_SUFFIX))
        .forEach(
            name -> addHitRate(name.substring(0, name.length() - HITS_SUFFIX.length()), mixed));
  }

  /** Adds the rate of the bulk job in {@code busy}, and what it did to the other traffic. */
  void addJobEffects(PhaseResult quiet, PhaseResult busy) {
    busy.findLatency(LatencySummary.JOB_ACKNOWLEDGEMENT)
        .ifPresent(job -> add("job_edits_per_second", job.count() / busy.seconds()));
    add("job_phase_failures", (double) busy.failureCount());
    add("job_phase_retries", (double) busy.retryCount());
    addP99("quiet_search", quiet, LatencySummary.ALL_SEARCHES);
    addP99("job_phase_search", busy, LatencySummary.ALL_SEARCHES);
    addP99("job_phase_searchability", busy, LatencySummary.SEARCHABILITY);
    addP99("job_phase_single_edit", busy, LatencySummary.ACKNOWLEDGEMENT);
  }

  private void addP99(String prefix, PhaseResult phase, String latencyName) {
    phase
        .findLatency(latencyName)
        .ifPresent(latency -> add(prefix + "_p99_millis", latency.p99Millis()));
  }

  void addMixCost(SearchMix mix, PhaseResult editsOnly, PhaseResult mixed) {
    String suffix = "_" + mix.name();
    computeSearchMicros(editsOnly, mixed)
        .ifPresent(micros -> add("cpu_micros_per_search" + suffix, micros));
    addQueryCost(suffix, mixed);
  }

  /** Adds the CPU cost of a search together with its share of the edits. */
  private void addCostWithEdits(PhaseResult mixed) {
    Double cpuSeconds = mixed.serverCpuSeconds();
    if (cpuSeconds != null && mixed.searchCount() > 0) {
      add("cpu_micros_per_search_with_edits", 1e6 * cpuSeconds / mixed.searchCount());
    }
  }

  /** The resident memory is read first, because a full collection can shrink it. */
  void addMemory(List<Long> nodePids, boolean includesLiveHeap) throws IOException {
    ProcessMemory nodes = new ProcessMemory(nodePids);
    addMebibytes("resident_mib", nodes.readResidentBytes());
    addMebibytes("resident_with_files_mib", nodes.readResidentBytesWithFiles());
    if (includesLiveHeap) {
      addMebibytes("live_heap_mib", LiveHeap.measureBytes(nodePids));
    }
  }

  private void addMebibytes(String name, @Nullable Long byteCount) {
    if (byteCount != null) {
      add(name, (double) byteCount / (1 << 20));
    }
  }

  /** Returns the CPU time of {@code mixed}, less its edits at their own cost, for each search. */
  private static OptionalDouble computeSearchMicros(PhaseResult editsOnly, PhaseResult mixed) {
    Double editCpuSeconds = editsOnly.serverCpuSeconds();
    Double mixedCpuSeconds = mixed.serverCpuSeconds();
    if (editCpuSeconds == null
        || mixedCpuSeconds == null
        || editsOnly.editCount() == 0
        || mixed.searchCount() == 0) {
      return OptionalDouble.empty();
    }
    double cpuSeconds =
        mixedCpuSeconds - editCpuSeconds * mixed.editCount() / editsOnly.editCount();
    return OptionalDouble.of(1e6 * cpuSeconds / mixed.searchCount());
  }

  private void addQueryCost(String suffix, PhaseResult phase) {
    Double cpuSeconds = phase.searchCounters().get("search_query_cpu_seconds");
    if (cpuSeconds != null && phase.searchCount() > 0) {
      add("query_cpu_micros_per_search" + suffix, 1e6 * cpuSeconds / phase.searchCount());
    }
  }

  private void addHitRate(String cache, PhaseResult phase) {
    Double hitCount = phase.searchCounters().get(cache + HITS_SUFFIX);
    Double missCount = phase.searchCounters().get(cache + "_misses");
    if (hitCount != null && missCount != null && hitCount + missCount > 0) {
      add(cache + "_hit_percent", 100 * hitCount / (hitCount + missCount));
    }
  }

  Map<String, List<Double>> getValuesByName() {
    return valuesByName;
  }
}
