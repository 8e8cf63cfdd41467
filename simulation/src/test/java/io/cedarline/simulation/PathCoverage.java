package io.cedarline.simulation;

import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.simulation.cluster.Machine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Counts the seeds that reach each code path of a fixed list. Thread-safe. */
final class PathCoverage {
  /** The paths that a simulation observes itself. */
  enum Path {
    MIXED_RELEASES,
    LEVEL_RAISED_UNDER_LOAD,
    WRITE_REFUSED_FOR_OVERLOAD
  }

  private static final List<NodeCounter> COUNTERS =
      List.of(
          NodeCounter.SEARCH_HEDGES,
          NodeCounter.SEARCH_CACHE_MAINTAINED_HITS,
          NodeCounter.SEARCH_CACHE_PATCHES,
          NodeCounter.SEARCH_CACHE_INVALIDATIONS,
          NodeCounter.SEARCH_CACHE_RESETS,
          NodeCounter.SINK_FAILURES);

  private final Map<String, Set<Long>> seedsByPath = new ConcurrentHashMap<>();

  void recordPath(long seed, Enum<?> path) {
    seedsByPath.computeIfAbsent(path.name(), _ -> ConcurrentHashMap.newKeySet()).add(seed);
  }

  void recordCounters(long seed, Machine machine) {
    COUNTERS.stream()
        .filter(counter -> machine.getRuntime().getCounters().getValue(counter) > 0)
        .forEach(counter -> recordPath(seed, counter));
  }

  List<String> listUnreachedPaths() {
    return Stream.concat(Arrays.stream(Path.values()), COUNTERS.stream())
        .map(path -> path.name())
        .filter(name -> !seedsByPath.containsKey(name))
        .toList();
  }

  @Override
  public String toString() {
    return seedsByPath.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue().size())
        .sorted()
        .toList()
        .toString();
  }
}
