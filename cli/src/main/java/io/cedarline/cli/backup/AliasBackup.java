package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The aliases of a backup at one moment, in the form of {@code GET /_alias}.
 *
 * @param selectedIndices has exactly the indices of the backup
 * @param allMembers also has the other members of their aliases
 */
record AliasBackup(JsonNode selectedIndices, ObjectNode allMembers) {
  private static final int MAX_ATTEMPT_COUNT = 10;

  static AliasBackup read(Transfer transfer, String indexExpression) throws IOException {
    String path =
        "/" + ApiClient.encodeComponent(indexExpression) + "/_alias?allow_no_indices=false";
    // One response has the aliases of all indices, so that no switch is recorded in part.
    JsonNode selectedIndices = transfer.sendRequest("GET", path, null);
    if (indexExpression.equals("*")) {
      return new AliasBackup(selectedIndices, selectedIndices.deepCopy());
    }
    ObjectNode previousMembers = null;
    for (int i = 0; i < MAX_ATTEMPT_COUNT; i++) {
      ObjectNode allMembers = readMembers(transfer, selectedIndices);
      JsonNode latest = transfer.sendRequest("GET", path, null);
      // After a failover, one read of the members can precede the new node's confirmation.
      if (latest.equals(selectedIndices) && allMembers.equals(previousMembers)) {
        return new AliasBackup(selectedIndices, allMembers);
      }
      selectedIndices = latest;
      previousMembers = allMembers;
    }
    throw new IOException(
        "the aliases of [%s] changed during each of %d attempts to read them; repeat the backup"
            .formatted(indexExpression, MAX_ATTEMPT_COUNT));
  }

  /**
   * Reads the node's own state, so that the other members need not be available. The node has
   * confirmed that state for {@code selectedIndices}, and a change of an alias fences all its
   * members.
   */
  private static ObjectNode readMembers(Transfer transfer, JsonNode selectedIndices)
      throws IOException {
    Set<String> aliases = new TreeSet<>();
    selectedIndices.forEach(
        index -> index.path("aliases").fieldNames().forEachRemaining(aliases::add));
    ObjectNode members = selectedIndices.deepCopy();
    for (String alias : aliases) {
      fetchMembers(transfer, alias).forEachEntry(members::putIfAbsent);
    }
    return members;
  }

  private static JsonNode fetchMembers(Transfer transfer, String alias) throws IOException {
    String path =
        "/" + ApiClient.encodeComponent(alias) + "/_alias?ignore_unavailable=true&local=true";
    return transfer.sendRequest("GET", path, null);
  }

  /** Returns an alias of {@code indexName} whose members or write index have changed since. */
  Optional<String> findChangedAlias(Transfer transfer, String indexName) throws IOException {
    for (Map.Entry<String, JsonNode> entry :
        selectedIndices.path(indexName).path("aliases").properties()) {
      String alias = entry.getKey();
      if (!selectAlias(allMembers, alias)
          .equals(selectAlias(fetchMembers(transfer, alias), alias))) {
        return Optional.of(alias);
      }
    }
    return Optional.empty();
  }

  private static Map<String, JsonNode> selectAlias(JsonNode indices, String alias) {
    return indices
        .propertyStream()
        .filter(index -> index.getValue().path("aliases").has(alias))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, index -> index.getValue().path("aliases").path(alias)));
  }
}
