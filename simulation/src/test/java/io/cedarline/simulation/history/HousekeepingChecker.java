package io.cedarline.simulation.history;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.id.ShardId;
import java.util.List;

/** Checks that a consumer that opted in gets one copy of a document per split and per rollover. */
final class HousekeepingChecker {
  private HousekeepingChecker() {}

  /**
   * A document that exists from a marker to the end needs its copy. One that is deleted or created
   * while the copies are logged may get it.
   */
  static void checkCopies(List<ObservedEvent> auditEvents, String documentId, String origin) {
    long hash = RoutingHash.compute(documentId);
    long existsSince = Long.MAX_VALUE;
    int copyCount = 0;
    for (ObservedEvent event : auditEvents) {
      if (documentId.equals(event.documentId())) {
        if (event.isChange()) {
          existsSince =
              event.after() == null ? Long.MAX_VALUE : Math.min(existsSince, event.sequence());
        } else if (event.origin().equals(origin)) {
          copyCount++;
        }
      }
    }
    int minimumCount = 0;
    int maximumCount = 0;
    for (ObservedEvent event : auditEvents) {
      if (event.isMarker(origin) && parseShard(event).range().contains(hash)) {
        maximumCount++;
        minimumCount += event.sequence() > existsSince ? 1 : 0;
      }
    }
    check(
        copyCount >= minimumCount && copyCount <= maximumCount,
        Invariant.OPTED_IN_EVENTS_ARE_COMPLETE,
        "{} has {} {} copies, expected {} to {}",
        documentId,
        copyCount,
        origin,
        minimumCount,
        maximumCount);
  }

  static void checkSplitMarkers(List<ObservedEvent> auditEvents, int splitCount) {
    long markerCount = auditEvents.stream().filter(event -> event.isMarker("reshard")).count();
    check(
        markerCount == splitCount,
        Invariant.OPTED_IN_EVENTS_ARE_COMPLETE,
        "{} splits have {} markers",
        splitCount,
        markerCount);
  }

  private static ShardId parseShard(ObservedEvent event) {
    return ShardId.parse(event.eventId().substring(0, event.eventId().lastIndexOf('_')));
  }
}
