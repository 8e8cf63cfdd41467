package io.cedarline.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.json.Json;
import io.cedarline.common.sink.FeedId;
import io.cedarline.feed.FeedTimeline;
import io.cedarline.shard.backup.BackupEvents;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventId;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Restores a page with the events 0 to 3, which was written before a further acknowledgement. */
class BacklogRestoreTest {
  private static final UUID SOURCE_UUID = new UUID(1, 1);
  private static final long LOG_END_SEQUENCE = 10;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir private Path directory;

  private static Event createEvent(long sequence) {
    EventId id = new EventId(new ShardId(SOURCE_UUID, HashRange.ALL), sequence);
    long hash = RoutingHash.compute("L1");
    return new Event(id, Origin.CLIENT, EventType.DELETE, hash, "L1", 1, 0, null, null, null)
        .exportFrom(new FeedId(SOURCE_UUID, SOURCE_UUID));
  }

  private static FeedTimeline createTimeline(long endSequence) {
    return new FeedTimeline(
        HashRange.ALL,
        0,
        endSequence,
        Epochs.EMPTY.beginEpoch(1000, 0),
        CursorLimit.NONE,
        ReadStarts.EMPTY);
  }

  private void restoreBacklog(long backlogStart) throws IOException {
    String manifest =
        """
        {"format_version": 2, "start_time": "%1$s", "end_time": "%1$s", "indices": [{
          "name": "items", "uuid": "%2$s", "document_count": 0, "part_count": 0, "page_count": 0,
          "next_sequence": 8, "key_watermark": 0, "definition": {}, "mapping_history": [],
          "consumers": [{"name": "audit", "uuid": "%2$s", "index": "items"}],
          "feeds": {"%2$s": {"part_number": 0, "event_count": 4, "former_feeds": [{}],
            "backlog_start": {"00000000-ffffffff": %3$d}, "timelines": ["%4$s"]}}}]}
        """
            .formatted(
                "2020-01-01T00:00:00Z",
                SOURCE_UUID,
                backlogStart,
                createTimeline(LOG_END_SEQUENCE).encode());
    List<Event> events = LongStream.range(0, 4).mapToObj(BacklogRestoreTest::createEvent).toList();
    Queue<byte[]> pages = new ArrayDeque<>(List.of(BackupEvents.encode(events)));
    BackupDirectory backup = BackupDirectory.create(directory);
    backup.writePart(0, 0, pages::poll);
    backup.complete(
        Manifest.parse((ObjectNode) Json.MAPPER.readTree(manifest)),
        Json.MAPPER.createObjectNode());

    assertThat(cluster.runCommand(new RestoreCommand(), directory))
        .as("%s", cluster.output)
        .isZero();
  }

  private FeedTimeline getRestoredTimeline() {
    JsonNode references = cluster.changesByPath.get("/_restore/target/_references");
    return FeedTimeline.decode(references.at("/consumers/0/former_feeds/0/timelines/0").asText());
  }

  @Test
  void omitsTheAcknowledgedEventsOfAPage() throws IOException {
    restoreBacklog(2);

    JsonNode request = cluster.changesByPath.get("/_restore/target/_events");
    assertThat(BackupEvents.decode(request.path("page").binaryValue()))
        .containsExactly(createEvent(2), createEvent(3));
    assertThat(cluster.output.toString()).contains("with the 2 events");
    assertThat(getRestoredTimeline()).isEqualTo(createTimeline(LOG_END_SEQUENCE));
  }

  @Test
  void consumerThatAcknowledgedAllEventsHasNoBacklog() throws IOException {
    restoreBacklog(8);

    assertThat(cluster.changesByPath).doesNotContainKey("/_restore/target/_events");
    assertThat(cluster.output.toString()).contains("with the 0 events").doesNotContain("_resolve");
    assertThat(getRestoredTimeline()).isEqualTo(createTimeline(8));
  }
}
