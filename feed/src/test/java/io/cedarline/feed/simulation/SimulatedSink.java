package io.cedarline.feed.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.json.Json;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.AppendResponseJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkCursor;
import io.cedarline.feed.SinkClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/**
 * A queue in virtual time, with the production cursor rule and wire format. The simulation's thread
 * owns the state.
 */
public final class SimulatedSink {
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(1);

  /** The content of a topic at one moment. */
  public record Backup(
      List<JsonNode> events,
      Map<FeedId, RangePositions> cursors,
      Map<FeedId, RangePositions> tokens) {}

  /** One topic, and the faults of the requests that go to it. */
  public static final class Topic {
    private final List<JsonNode> events = new ArrayList<>();
    private final Map<FeedId, RangePositions> cursors = new HashMap<>();
    private final List<AppendRequest> requests = new ArrayList<>();
    private final Map<FeedId, RangePositions> tokens = new HashMap<>();
    private boolean storesTokens = true;
    private boolean reachable = true;
    private boolean dropsAppends;
    private boolean failsNextRequest;
    private double faultRate;
    private int restoreCount;
    private int maxRequestBytes = Integer.MAX_VALUE;
    private Duration requestDelay = Duration.ofMillis(1);

    public List<JsonNode> getEvents() {
      return List.copyOf(events);
    }

    public int getEventCount() {
      return events.size();
    }

    /** Returns every request that was sent, including lost ones. */
    public List<AppendRequest> getRequests() {
      return List.copyOf(requests);
    }

    public void setReachable(boolean newReachable) {
      reachable = newReachable;
    }

    /** Leaves each later request with events unanswered, as a hung disk does. */
    public void dropAppends() {
      dropsAppends = true;
    }

    /** Sets the bytes that pass within the default timeout, as a slow link does. */
    public void setMaxRequestBytes(int newMaxRequestBytes) {
      maxRequestBytes = newMaxRequestBytes;
    }

    /** Answers the next request with an immediate error. */
    public void failNextRequest() {
      failsNextRequest = true;
    }

    /** Replaces the cursor, and keeps the tokens. */
    public void editCursor(FeedId feed, RangePositions cursor) {
      cursors.put(feed, cursor);
    }

    /** Replaces the tokens, and keeps the cursor. */
    public void editTokens(FeedId feed, RangePositions newTokens) {
      tokens.put(feed, newTokens);
    }

    /** Sets the probability of each of: a lost request, a lost response, and a late duplicate. */
    public void setFaultRate(double newFaultRate) {
      faultRate = newFaultRate;
    }

    /** Sets how long the requests that are sent from now on take to arrive. */
    public void setRequestDelay(Duration newRequestDelay) {
      requestDelay = newRequestDelay;
    }

    /** Removes the stored tokens. A sink without tokens ignores those that it receives. */
    public void setStoresTokens(boolean newStoresTokens) {
      storesTokens = newStoresTokens;
      tokens.clear();
    }

    /** Copies the content of {@code other}, as a move of its files does. */
    public void copyFrom(Topic other) {
      events.addAll(other.events);
      cursors.putAll(other.cursors);
      tokens.putAll(other.tokens);
    }

    /** Replaces the content with no events and {@code cursor}, as a restore from backup does. */
    public void restore(FeedId feed, RangePositions cursor) {
      tokens.remove(feed);
      events.clear();
      cursors.put(feed, cursor);
    }

    public RangePositions getCursor(FeedId feed) {
      return cursors.getOrDefault(feed, RangePositions.EMPTY);
    }

    public Backup createBackup() {
      return new Backup(getEvents(), Map.copyOf(cursors), Map.copyOf(tokens));
    }

    /** Restarts the queue on {@code backup}, which drops the requests that are on their way. */
    public void restoreBackup(Backup backup) {
      restoreCount++;
      events.clear();
      events.addAll(backup.events);
      cursors.clear();
      cursors.putAll(backup.cursors);
      tokens.clear();
      tokens.putAll(backup.tokens);
    }

    /** Replaces a part of the cursor, and keeps the events and tokens. */
    public void setCursor(FeedId feed, RangePositions part) {
      cursors.put(feed, part.fillGaps(cursors.getOrDefault(feed, RangePositions.EMPTY)));
    }

    private byte[] append(byte[] body) {
      AppendRequest request = AppendRequestJson.parse(body);
      List<BatchResult> results = new ArrayList<>();
      for (SinkBatch batch : request.batches()) {
        RangePositions stored = cursors.getOrDefault(request.feed(), RangePositions.EMPTY);
        BatchResult result = SinkCursor.compare(stored, batch);
        if (result.accepted()) {
          cursors.put(request.feed(), stored.mergeByMaximum(result.cursor()));
          batch.events().forEach(e -> events.add(Json.parseObject(e, ErrorType.PARSING, "event")));
        }
        if (storesTokens) {
          RangePositions storedTokens = tokens.getOrDefault(request.feed(), RangePositions.EMPTY);
          result = result.withTokens(batch, storedTokens);
          tokens.put(
              request.feed(), Objects.requireNonNull(result.tokens()).fillGaps(storedTokens));
        }
        results.add(result);
      }
      return AppendResponseJson.encode(results);
    }
  }

  private final SimulatedScheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, Topic> topics = new HashMap<>();

  public SimulatedSink(SimulatedScheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  public Topic getTopic(String name) {
    return topics.computeIfAbsent(name, _ -> new Topic());
  }

  /** Returns the client of one process. Its requests still arrive after it has crashed. */
  public SinkClient createClient(SimulatedRuntime runtime) {
    return (sink, request, timeoutFactor) ->
        sendRequest(runtime, getTopic(sink.topic()), request, timeoutFactor);
  }

  private CompletableFuture<List<BatchResult>> sendRequest(
      SimulatedRuntime runtime, Topic topic, AppendRequest request, int timeoutFactor) {
    topic.requests.add(request);
    if (topic.failsNextRequest) {
      topic.failsNextRequest = false;
      return CompletableFuture.failedFuture(new IOException("status 503"));
    }
    byte[] body = AppendRequestJson.encode(request);
    CompletableFuture<List<BatchResult>> future = new CompletableFuture<>();
    scheduler.schedule(
        CLIENT_TIMEOUT.multipliedBy(timeoutFactor),
        () ->
            runtime.runTask(
                () ->
                    future.completeExceptionally(
                        new IOException("timeout", new TimeoutException()))));
    if (!topic.reachable
        || body.length > (long) topic.maxRequestBytes * timeoutFactor
        || (topic.dropsAppends
            && request.batches().stream().anyMatch(batch -> !batch.events().isEmpty()))
        || drawFault(topic)) {
      return future;
    }
    scheduleArrival(
        topic,
        topic.requestDelay,
        () -> {
          byte[] response = topic.append(body);
          if (!drawFault(topic)) {
            runtime.runTask(() -> future.complete(AppendResponseJson.parse(response, request)));
          }
        });
    if (drawFault(topic)) {
      scheduleArrival(topic, Duration.ofMillis(random.nextInt(4000)), () -> topic.append(body));
    }
    return future;
  }

  private boolean drawFault(Topic topic) {
    return random.nextDouble() < topic.faultRate;
  }

  private void scheduleArrival(Topic topic, Duration delay, Runnable arrival) {
    int restoreCount = topic.restoreCount;
    scheduler.schedule(
        delay,
        () -> {
          if (topic.restoreCount == restoreCount) {
            arrival.run();
          }
        });
  }
}
