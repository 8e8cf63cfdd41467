package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides which aliases a restore adds. One thread owns an instance. */
final class AliasRestore {
  /**
   * For each alias that has changed since the backup, an index that it names in another way now.
   */
  private final Map<String, String> indicesByChangedAlias = new HashMap<>();

  /** The aliases that have a member in the backup which this run does not restore. */
  private final Set<String> incompleteAliases = new TreeSet<>();

  /** The aliases that the backup has on an index which this run restores. */
  private final Set<String> restoredAliases = new TreeSet<>();

  private final List<String> consumerNames;
  private final JsonNode currentAliases;

  /** The consumers of the indices that this run does not replace. */
  private final List<JsonNode> otherConsumers;

  /**
   * @param allMembers the result of {@link BackupDirectory#readAliases}
   * @param currentAliases the response of {@code GET /_alias} before the restore
   * @param choices by alias, the operator's {@code add} or {@code skip}
   * @throws IOException if an alias is ambiguous and has no choice
   */
  AliasRestore(
      Transfer transfer,
      Manifest manifest,
      @Nullable ObjectNode allMembers,
      List<String> restoredNames,
      JsonNode currentAliases,
      List<String> consumerNames,
      Map<String, String> choices)
      throws IOException {
    if (!Set.of("add", "skip").containsAll(choices.values())) {
      throw new IllegalArgumentException(
          "[--alias] is " + choices + ", expected NAME=add or NAME=skip");
    }
    this.consumerNames = consumerNames;
    this.currentAliases = currentAliases;
    otherConsumers =
        transfer.listConsumers().stream()
            .filter(consumer -> !restoredNames.contains(consumer.path("index").asText()))
            .toList();
    ObjectNode storedAliases = Json.MAPPER.createObjectNode();
    if (allMembers != null) {
      allMembers.forEachEntry((name, index) -> storedAliases.set(name, index.get("aliases")));
    }
    manifest
        .indices()
        .forEach(index -> storedAliases.set(index.name(), index.definition().get("aliases")));
    storedAliases
        .propertyStream()
        .filter(index -> !restoredNames.contains(index.getKey()))
        .forEach(index -> index.getValue().fieldNames().forEachRemaining(incompleteAliases::add));
    restoredNames.forEach(
        name -> storedAliases.path(name).fieldNames().forEachRemaining(restoredAliases::add));
    for (Map.Entry<String, JsonNode> index : currentAliases.properties()) {
      for (Map.Entry<String, JsonNode> alias : index.getValue().path("aliases").properties()) {
        // This run replaces an unfinished index together with its aliases, and fails on an open
        // one.
        if (!restoredAliases.contains(alias.getKey()) || restoredNames.contains(index.getKey())) {
          continue;
        }
        JsonNode stored = storedAliases.path(index.getKey()).path(alias.getKey());
        boolean hasChanged =
            stored.isMissingNode()
                || stored.path("is_write_index").asBoolean()
                    != alias.getValue().path("is_write_index").asBoolean()
                // The only member takes the writes without a flag, until another is added.
                || (findWriteFlag(alias.getValue()).isEmpty()
                    && countMembers(alias.getKey()) == 1
                    && !transfer.isRestoring(index.getKey()));
        if (choices.containsKey(alias.getKey())) {
          hasChanged = "skip".equals(choices.get(alias.getKey()));
        } else if (allMembers == null && !storedAliases.has(index.getKey())) {
          throw new IOException(
              "alias [%1$s] names index [%2$s] now, and the backup does not record whether it did then. Nothing is restored. If both indices were its members, pass --alias %1$s=add. If it has moved since the backup, pass --alias %1$s=skip."
                  .formatted(alias.getKey(), index.getKey()));
        }
        if (hasChanged) {
          indicesByChangedAlias.put(alias.getKey(), index.getKey());
        }
      }
    }
  }

  private long countMembers(String alias) {
    return currentAliases.valueStream().filter(index -> index.path("aliases").has(alias)).count();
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
    for (Map.Entry<String, JsonNode> alias : aliases.properties()) {
      if (alias.getValue().path("is_write_index").asBoolean()) {
        ArrayNode leftConsumers = alias.getValue().withArrayProperty("leave_consumers");
        // An interrupted run can have left these on an index that this run replaces later.
        consumerNames.forEach(leftConsumers::add);
        addConsumersOfMembers(alias.getKey(), leftConsumers, output);
      }
    }
  }

  /**
   * Returns whether {@code index} is now the flagged write index of an alias, unlike in the backup.
   */
  boolean holdsOutdatedWriteAlias(Manifest.Index index) {
    JsonNode stored = index.definition().path("aliases");
    return currentAliases
        .path(index.name())
        .path("aliases")
        .propertyStream()
        .anyMatch(
            alias ->
                alias.getValue().path("is_write_index").asBoolean()
                    && !stored.path(alias.getKey()).path("is_write_index").asBoolean());
  }

  /**
   * Adds to {@code definition} those aliases of the unfinished index that the backup does not
   * assign.
   */
  void keepAddedAliases(String indexName, ObjectNode definition, PrintWriter output) {
    for (Map.Entry<String, JsonNode> alias :
        currentAliases.path(indexName).path("aliases").properties()) {
      if (!restoredAliases.contains(alias.getKey())) {
        ObjectNode options = alias.getValue().deepCopy();
        if (options.path("is_write_index").asBoolean()) {
          addConsumersOfMembers(
              alias.getKey(), options.withArrayProperty("leave_consumers"), output);
        }
        definition.withObjectProperty("aliases").set(alias.getKey(), options);
      }
    }
  }

  /** The members that an earlier run restored were not the write index in the backup either. */
  private void addConsumersOfMembers(String alias, ArrayNode leftConsumers, PrintWriter output) {
    for (JsonNode consumer : otherConsumers) {
      String indexName = consumer.path("index").asText();
      if (currentAliases.path(indexName).path("aliases").has(alias)) {
        leftConsumers.add(consumer.path("name"));
        if (alias.equals(consumer.path("alias").textValue())) {
          output.printf(
              "Consumer [%s] stays with [%s], and does not receive the writes to alias [%s].%n",
              consumer.path("name").asText(), indexName, alias);
        }
      }
    }
  }
}
