package io.cedarline.simulation.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.feed.ConsumerSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The durable output of one consumer. Times are virtual nanoseconds. */
public final class FeedRecord {
  public final ConsumerSpec spec;

  /** The consumer must get every write that starts after this time. */
  public long creationNanos = Long.MAX_VALUE;

  private final Supplier<List<JsonNode>> output;
  private final List<ObservedEvent> events = new ArrayList<>();

  /** {@code output} returns all events that the consumer has stored so far. */
  public FeedRecord(ConsumerSpec spec, Supplier<List<JsonNode>> output) {
    this.spec = spec;
    this.output = output;
  }

  public boolean isCreated() {
    return creationNanos != Long.MAX_VALUE;
  }

  boolean isSubscribedTo(ObservedEvent event) {
    return spec.origins().stream().anyMatch(origin -> origin.getApiName().equals(event.origin()));
  }

  List<ObservedEvent> getEvents() {
    output.get().stream().skip(events.size()).map(ObservedEvent::parse).forEach(events::add);
    return events;
  }

  @Override
  public String toString() {
    return spec.name();
  }
}
