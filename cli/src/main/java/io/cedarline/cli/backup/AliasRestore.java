package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides which aliases a restore adds. One thread owns an instance. */
final class AliasRestore {
  /**
   * For each alias that has changed since the backup, an index that it names in another way now.
   */
  private final Map<String, String> indicesByChangedAlias = new HashMap<>();

  /** The aliases that have a member in the backup which this run does not restore. */
  private final Set<String> incompleteAliases = new TreeSet<>();

  private final List<String> consumerNames;

  /** {@code currentAliases} is the response of {@code GET /_alias} before the restore. */
  AliasRestore(
      Manifest manifest,
      List<String> restoredNames,
      JsonNode currentAliases,
      List<String> consumerNames) {
    this.consumerNames = consumerNames;
    ObjectNode storedAliases = Json.MAPPER.createObjectNode();
    manifest
        .indices()
        .forEach(index -> storedAliases.set(index.name(), index.definition().get("aliases")));
    storedAliases
        .propertyStream()
        .filter(index -> !restoredNames.contains(index.getKey()))
        .forEach(index -> index.getValue().fieldNames().forEachRemaining(incompleteAliases::add));
    for (Map.Entry<String, JsonNode> index : currentAliases.properties()) {
      for (Map.Entry<String, JsonNode> alias : index.getValue().path("aliases").properties()) {
        JsonNode stored = storedAliases.path(index.getKey()).path(alias.getKey());
        // The only member of an alias takes its writes without a flag, until another is added.
        boolean isImplicitWriteIndex =
            findWriteFlag(alias.getValue()).isEmpty()
                && currentAliases
                        .valueStream()
                        .filter(each -> each.path("aliases").has(alias.getKey()))
                        .count()
                    == 1;
        if ((isImplicitWriteIndex && !restoredNames.contains(index.getKey()))
            || stored.isMissingNode()
            || stored.path("is_write_index").asBoolean()
                != alias.getValue().path("is_write_index").asBoolean()) {
          indicesByChangedAlias.put(alias.getKey(), index.getKey());
        }
      }
    }
  }

  private static Optional<JsonNode> findWriteFlag(JsonNode options) {
    return Optional.of(options.path("is_write_index")).filter(JsonNode::isBoolean);
  }

  /**
   * Edits the {@code aliases} of an index, so that its restore redirects no alias that has changed.
   */
  void adaptAliases(String indexName, ObjectNode aliases, PrintWriter output) {
    indicesByChangedAlias.forEach(
        (alias, currentIndex) -> {
          if (!currentIndex.equals(indexName) && aliases.remove(alias) != null) {
            output.printf(
                "Alias [%s] is not added to [%s], because it now names [%s]. To change it, use POST"
                    + " /_aliases.%n",
                alias, indexName, currentIndex);
          }
        });
    for (String alias : incompleteAliases) {
      if (aliases.get(alias) instanceof ObjectNode options && findWriteFlag(options).isEmpty()) {
        options.put("is_write_index", false);
      }
    }
    // An interrupted run can have left these consumers on an index that this run replaces later.
    for (JsonNode options : aliases) {
      if (options.path("is_write_index").asBoolean()) {
        consumerNames.forEach(options.withArrayProperty("leave_consumers")::add);
      }
    }
  }
}
