package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.FeatureLevel;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries the keyed by-query tasks of one index.
 *
 * @param completedIds the tasks whose changes are all in the pages; null below feature level 4
 */
record TaskBackup(Transfer transfer, String indexName, @Nullable Set<JsonNode> completedIds) {
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  /** Call it before the first page. */
  static TaskBackup begin(Transfer transfer, String indexName, int featureLevel)
      throws IOException {
    return new TaskBackup(
        transfer,
        indexName,
        featureLevel < FeatureLevel.FOURTH
            ? null
            : readTasks(transfer, indexName)
                .valueStream()
                .filter(task -> task.path("completed").asBoolean())
                .map(task -> task.path("id"))
                .collect(Collectors.toSet()));
  }

  private static JsonNode readTasks(Transfer transfer, String indexName) throws IOException {
    String path = "/" + ApiClient.encodeComponent(indexName) + "/_backup/_tasks";
    return transfer.sendRequest("GET", path, null).path("tasks");
  }

  /** Call it after the last page, so that no page has a change beyond the position of a task. */
  @Nullable JsonNode readEntries() throws IOException {
    if (completedIds == null) {
      return null;
    }
    ArrayNode entries = Json.MAPPER.createArrayNode();
    for (JsonNode task : readTasks(transfer, indexName)) {
      entries
          .addObject()
          .put("contained", completedIds.contains(task.path("id")))
          .set("task", task);
    }
    return entries;
  }

  /** Sends the entries of each task together, because a task can span indices. */
  static void restoreTasks(Transfer transfer, List<IndexRestore> restores, PrintWriter output)
      throws IOException {
    Map<JsonNode, List<ObjectNode>> entriesByTask = new LinkedHashMap<>();
    for (IndexRestore restore : restores) {
      JsonNode entries = restore.index().tasks();
      if (entries != null) {
        for (JsonNode entry : entries) {
          entriesByTask
              .computeIfAbsent(entry.at("/task/id"), _ -> new ArrayList<>())
              .add(entry.<ObjectNode>deepCopy().put("indexUuid", restore.uuid()));
        }
      }
    }
    List<ObjectNode> batch = new ArrayList<>();
    long byteCount = 0;
    for (List<ObjectNode> entries : entriesByTask.values()) {
      batch.addAll(entries);
      byteCount += Json.toBytes(entries).length;
      if (byteCount >= MAX_REQUEST_BYTES) {
        sendEntries(transfer, batch);
        byteCount = 0;
      }
    }
    sendEntries(transfer, batch);
    entriesByTask.values().forEach(entries -> reportUnfinishedTask(entries, output));
  }

  /** Empties {@code batch}. */
  private static void sendEntries(Transfer transfer, List<ObjectNode> batch) throws IOException {
    if (!batch.isEmpty()) {
      transfer.sendRequest("POST", "/_restore/_tasks", Map.of("entries", batch));
      batch.clear();
    }
  }

  private static void reportUnfinishedTask(List<ObjectNode> entries, PrintWriter output) {
    if (entries.stream().anyMatch(entry -> !entry.path("contained").asBoolean())) {
      JsonNode task = entries.getFirst().path("task");
      output.printf(
          "The by-query task on %s with the key %s ran during the backup. Repeat its request with"
              + " that key to finish it.%n",
          task.path("expression"), task.path("keyText"));
    }
  }
}
