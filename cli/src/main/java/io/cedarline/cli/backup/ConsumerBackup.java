package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ApiException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Copies the consumers of one index and their undelivered events, after its documents. One thread
 * owns an instance.
 */
final class ConsumerBackup {
  /** A consumer that does not lag acknowledges an event within this time. */
  private static final Duration ACKNOWLEDGEMENT_DELAY = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Transfer transfer;
  private final String indexName;
  private final String indexUuid;
  private final PageSequences pageSequences;
  private final BackupDirectory directory;
  private final int indexNumber;
  private final List<JsonNode> initialStatuses;

  /** The last status of each consumer that was seen, by its UUID. */
  private final Map<String, JsonNode> statuses = new LinkedHashMap<>();

  /** By consumer UUID, the description of each complete backlog. */
  private final ObjectNode feeds = Json.MAPPER.createObjectNode();

  private final Set<String> deletedUuids = new HashSet<>();
  private int nextPartNumber;

  /**
   * @param description the index's, from before its first page
   * @param initialStatuses its consumers at the start of the backup
   */
  ConsumerBackup(
      Transfer transfer,
      JsonNode description,
      PageSequences pageSequences,
      BackupDirectory directory,
      int indexNumber,
      List<JsonNode> initialStatuses) {
    this.transfer = transfer;
    this.pageSequences = pageSequences;
    this.directory = directory;
    this.indexNumber = indexNumber;
    this.initialStatuses = initialStatuses;
    indexName = description.path("name").asText();
    indexUuid = getUuid(description);
    nextPartNumber = description.path("cursors").size();
    // That lag omits the writes that the pages gain.
    initialStatuses.forEach(
        status ->
            statuses.put(getUuid(status), status.<ObjectNode>deepCopy().putNull("lag_events")));
  }

  /**
   * Copies each present consumer that is not copied yet, and records all changes and deletions. It
   * changes nothing once the index is deleted or replaced.
   */
  void update() throws IOException, InterruptedException {
    try {
      List<JsonNode> current = transfer.listConsumers(indexName);
      long deadlineNanos = System.nanoTime() + ACKNOWLEDGEMENT_DELAY.toNanos();
      ObjectNode backlogs = Json.MAPPER.createObjectNode();
      for (JsonNode status : current) {
        if (!feeds.has(getUuid(status))) {
          backlogs.set(getUuid(status), writeBacklog(getUuid(status), deadlineNanos));
        }
      }
      List<JsonNode> latest = backlogs.isEmpty() ? current : transfer.listConsumers(indexName);
      JsonNode description = transfer.describeIndex(indexName, true);
      if (getUuid(description).equals(indexUuid)) {
        recordConsumers(latest, backlogs, description.path("feeds"));
      }
    } catch (ApiException e) {
      if (!List.of(ErrorType.INDEX_NOT_FOUND.name(), "index_restoring_exception")
          .contains(e.getErrorType())) {
        throw e;
      }
    }
  }

  /** The backlog of a consumer that {@code presentFeeds} lacks may be incomplete. */
  private void recordConsumers(List<JsonNode> latest, ObjectNode backlogs, JsonNode presentFeeds) {
    deletedUuids.addAll(statuses.keySet());
    for (JsonNode status : latest) {
      String uuid = getUuid(status);
      if ((backlogs.has(uuid) || feeds.has(uuid))
          && presentFeeds.get(uuid) instanceof ObjectNode presentFeed) {
        feeds.putIfAbsent(uuid, backlogs.get(uuid));
        feeds.withObjectProperty(uuid).setAll(presentFeed);
        statuses.put(uuid, status);
        deletedUuids.remove(uuid);
      }
    }
  }

  /** Writes one part, and returns its description. */
  private ObjectNode writeBacklog(String uuid, long deadlineNanos)
      throws IOException, InterruptedException {
    while (System.nanoTime() - deadlineNanos < 0
        && new BacklogReader(transfer, indexName, uuid, pageSequences).readPage() != null) {
      Thread.sleep(POLL_INTERVAL);
    }
    BacklogReader reader = new BacklogReader(transfer, indexName, uuid, pageSequences);
    int partNumber = nextPartNumber++;
    directory.writePart(indexNumber, partNumber, reader);
    ObjectNode backlog =
        Json.MAPPER
            .createObjectNode()
            .put("part_number", partNumber)
            .put("event_count", reader.getEventCount())
            .put("snapshot_acknowledged", hasLoggedSnapshot(uuid) && !reader.hasSnapshotCopies());
    ObjectNode start = backlog.putObject("backlog_start");
    reader
        .getBacklogStart()
        .entries()
        .forEach(entry -> start.put(entry.range().toString(), entry.position()));
    return backlog.set("timelines", Json.MAPPER.valueToTree(reader.getTimelines()));
  }

  /** Returns whether every copy was logged before the first page. */
  private boolean hasLoggedSnapshot(String uuid) {
    return initialStatuses.stream()
        .filter(status -> getUuid(status).equals(uuid))
        .map(status -> status.at("/snapshot/state").asText())
        .anyMatch(List.of("delivering", "completed")::contains);
  }

  /** Returns the consumers of the start that this index has lost, without a successor by name. */
  List<JsonNode> listDeletedConsumers() {
    List<JsonNode> presentNames =
        statuses.values().stream()
            .filter(status -> !deletedUuids.contains(getUuid(status)))
            .map(status -> status.path("name"))
            .toList();
    return initialStatuses.stream()
        .filter(status -> !presentNames.contains(status.path("name")))
        .toList();
  }

  /**
   * Returns {@code entry} with the consumers, and with those of {@code movedConsumers} in place of
   * their successors of the same name.
   */
  Manifest.Index addTo(Manifest.Index entry, List<JsonNode> movedConsumers) {
    List<JsonNode> consumers =
        statuses.values().stream()
            .filter(
                status ->
                    !deletedUuids.contains(getUuid(status))
                        || movedConsumers.stream()
                            .anyMatch(moved -> getUuid(moved).equals(getUuid(status))))
            .filter(
                status ->
                    movedConsumers.stream()
                        .noneMatch(
                            moved ->
                                moved.path("name").equals(status.path("name"))
                                    && !getUuid(moved).equals(getUuid(status))))
            .toList();
    return entry.withConsumers(
        consumers,
        feeds.deepCopy().retain(consumers.stream().map(ConsumerBackup::getUuid).toList()));
  }

  private static String getUuid(JsonNode description) {
    return description.path("uuid").asText();
  }
}
