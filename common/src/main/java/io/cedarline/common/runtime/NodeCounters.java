package io.cedarline.common.runtime;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * The values of one node's counters. Thread-safe; an update takes no lock and does not allocate.
 */
public final class NodeCounters {
  private final Map<NodeCounter, LongAdder> values = new EnumMap<>(NodeCounter.class);

  public NodeCounters() {
    for (NodeCounter counter : NodeCounter.values()) {
      values.put(counter, new LongAdder());
    }
  }

  public void add(NodeCounter counter, long amount) {
    Objects.requireNonNull(values.get(counter)).add(amount);
  }

  public long getValue(NodeCounter counter) {
    return Objects.requireNonNull(values.get(counter)).sum();
  }
}
