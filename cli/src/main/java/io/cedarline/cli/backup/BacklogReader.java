package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiException;
import io.cedarline.cluster.backup.EventTransfer;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.json.Json;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedTimeline;
import io.cedarline.shard.backup.BackupEvents;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.Origin;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events that a consumer has not acknowledged, and whose writes are in the backup. One
 * thread owns an instance.
 */
final class BacklogReader implements BackupDirectory.PageSource {
  private final Transfer transfer;
  private final String path;
  private final PageSequences pageSequences;

  /** The ranges that are not completely read, each with its next sequence number. */
  private final Deque<RangePositions.Entry> remainder = new ArrayDeque<>();

  private final List<FeedTimeline> timelines = new ArrayList<>();
  private long eventCount;
  private boolean hasSnapshotCopies;
  private RangePositions backlogStart = RangePositions.EMPTY;

  BacklogReader(
      Transfer transfer, String indexName, String consumerUuid, PageSequences pageSequences) {
    this.transfer = transfer;
    this.pageSequences = pageSequences;
    path = "/" + ApiClient.encodeComponent(indexName) + "/_backup/_events/" + consumerUuid;
    remainder.add(new RangePositions.Entry(HashRange.ALL, 0));
  }

  /** Returns the positions below which the pages so far omit events. */
  RangePositions getBacklogStart() {
    return backlogStart;
  }

  List<FeedTimeline> getTimelines() {
    return timelines;
  }

  boolean hasSnapshotCopies() {
    return hasSnapshotCopies;
  }

  long getEventCount() {
    return eventCount;
  }

  @Override
  public byte @Nullable [] readPage() throws IOException {
    while (!remainder.isEmpty()) {
      List<Event> events = readEvents(remainder.removeFirst());
      if (!events.isEmpty()) {
        eventCount += events.size();
        hasSnapshotCopies |= events.stream().anyMatch(event -> event.origin() == Origin.SNAPSHOT);
        return BackupEvents.encode(events);
      }
    }
    return null;
  }

  private List<Event> readEvents(RangePositions.Entry start) throws IOException {
    JsonNode response;
    try {
      response =
          transfer.sendRequest("GET", path + "/" + start.range() + "/" + start.position(), null);
    } catch (ApiException e) {
      if (e.getErrorType().equals(FeedErrors.CONSUMER_NOT_FOUND.name())) {
        return List.of();
      }
      throw e;
    }
    EventTransfer.Page page = Json.MAPPER.treeToValue(response, EventTransfer.Page.class);
    backlogStart = backlogStart.mergeByMaximum(page.skippedTo());
    Optional.ofNullable(page.timeline()).ifPresent(timelines::add);
    HashRange range = new HashRange(start.range().start(), page.endHash());
    if (range.end() < start.range().end()) {
      remainder.addFirst(
          new RangePositions.Entry(
              new HashRange(range.end(), start.range().end()), start.position()));
    }
    long nextSequence = page.nextSequence();
    if (nextSequence < pageSequences.findEndSequence(range)) {
      if (nextSequence == start.position()) {
        throw new IOException(
            "the log of range [%s] ends at sequence number %d, before the documents of the backup; repeat the backup"
                .formatted(range, nextSequence));
      }
      remainder.addFirst(new RangePositions.Entry(range, nextSequence));
    }
    return BackupEvents.decode(page.page()).stream().filter(pageSequences::includesEvent).toList();
  }
}
