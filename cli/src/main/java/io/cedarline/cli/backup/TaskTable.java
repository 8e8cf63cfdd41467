package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.byquery.BackupEntry;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds each distinct task entry of a backup once. An entry lists all indices of its task, and a
 * completed task has an equal entry in each of them. One thread owns an instance.
 */
final class TaskTable {
  private final List<BackupEntry> entries = new ArrayList<>();
  private final Map<BackupEntry, Integer> numbersByEntry = new HashMap<>();

  /** Returns the position of {@code entry} in {@link #toJson}, and adds it if it is new. */
  int addEntry(BackupEntry entry) {
    return numbersByEntry.computeIfAbsent(
        entry,
        _ -> {
          entries.add(entry);
          return entries.size() - 1;
        });
  }

  /** Returns this table's instances of {@code newEntries}, so that the copies can be collected. */
  List<BackupEntry> internEntries(List<BackupEntry> newEntries) {
    return newEntries.stream().map(entry -> entries.get(addEntry(entry))).toList();
  }

  /** Returns null without entries, as below feature level 4. */
  @Nullable JsonNode toJson() {
    return entries.isEmpty() ? null : Json.MAPPER.valueToTree(entries);
  }
}
