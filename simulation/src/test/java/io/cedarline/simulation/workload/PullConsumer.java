package io.cedarline.simulation.workload;

import static io.cedarline.common.simulation.InvariantViolation.check;
import static io.cedarline.simulation.cluster.Environment.REQUEST_TIMEOUT;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.feed.pull.PullRequest;
import io.cedarline.feed.pull.PullResult;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.history.FeedRecord;
import io.cedarline.simulation.history.Invariant;
import io.cedarline.simulation.history.ObservedEvent;
import java.time.Duration;
import java.util.List;

/** Reads a feed through random nodes, and stores its cursor together with its output. */
final class PullConsumer {
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private final Environment environment;
  private final FeedRecord feed;
  private final List<JsonNode> output;
  private final Duration maxPause;
  private String cursor;
  private String committedCursor;
  private boolean hasCaughtUp;

  PullConsumer(Environment environment, FeedRecord feed, List<JsonNode> output) {
    this.output = output;
    this.environment = environment;
    this.feed = feed;
    maxPause = Duration.ofMillis(environment.pick(100, 1000));
  }

  void readNextPage() {
    PullRequest request = new PullRequest(cursor, null, environment.pick(1, 7, 1000), MAX_WAIT);
    environment.call(
        node -> node.getFeed().readEvents(feed.spec.name(), request),
        this::storePage,
        error -> {
          checkTransient(error);
          scheduleRead();
        });
  }

  private void storePage(PullResult page) {
    for (byte[] json : page.events()) {
      output.add(Json.parseObject(json, ErrorType.INTERNAL, "event"));
      check(
          !hasCaughtUp || !ObservedEvent.parse(output.getLast()).isFromSnapshot(),
          Invariant.SNAPSHOT_PRECEDES_EDITS_EXACTLY,
          "{} got {} after it had caught up",
          feed,
          output.getLast());
    }
    hasCaughtUp |= page.caughtUp();
    cursor = page.cursor();
    if (!cursor.equals(committedCursor) && environment.getRandom().nextBoolean()) {
      environment.call(
          node -> node.getFeed().commitCursor(feed.spec.name(), page.cursor(), REQUEST_TIMEOUT),
          _ -> committedCursor = page.cursor(),
          this::checkTransient);
    }
    scheduleRead();
  }

  private void scheduleRead() {
    environment.getScheduler().schedule(environment.drawDelay(maxPause), this::readNextPage);
  }

  private void checkTransient(CedarlineException error) {
    int status = error.getType().status();
    check(
        status == 429 || status == 503 || status == 504,
        Invariant.P5_NO_SKIPPED_EVENTS,
        "{} cannot continue: {}",
        feed,
        error.getReason());
  }
}
