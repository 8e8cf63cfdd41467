package io.cedarline.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.FieldMappings;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.client.http.RetryPolicy;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The index that a file is loaded into. Thread-safe. */
final class TargetIndex {
  private final ApiClient client;
  private final String name;
  private final String path;
  private final RetryPolicy retryPolicy;

  /**
   * The identity and the fields of an index. {@code name} is never an alias; {@code alias} is
   * {@code --index} if that is one.
   */
  record Description(String name, @Nullable String alias, UUID uuid, FieldMappings mappings) {}

  TargetIndex(ApiClient client, String name, RetryPolicy retryPolicy) {
    this.retryPolicy = retryPolicy;
    this.client = client;
    this.name = name;
    path = "/" + ApiClient.encodeComponent(name);
  }

  /**
   * Reads a file with mappings, or with a whole request body, as the body that creates an index.
   */
  static ObjectNode readDefinition(@Nullable Path file) throws IOException {
    ObjectNode definition = Json.MAPPER.createObjectNode();
    if (file == null) {
      return definition;
    }
    ObjectNode content =
        Json.parseObject(Files.readAllBytes(file), ErrorType.ILLEGAL_ARGUMENT, "[" + file + "]");
    return content.has("mappings") || content.has("settings")
        ? content
        : definition.set("mappings", content);
  }

  /** Creates the index, or adds the definition's mappings to it. */
  Description prepareIndex(ObjectNode definition, Consumer<String> warnings) throws IOException {
    boolean isNew = fetchIndex().status() == 404 && createIndex(definition);
    if (!isNew) {
      if (definition.has("settings")) {
        warnings.accept(
            "index [" + name + "] exists, so the settings in --mappings are not applied");
      }
      if (definition.has("mappings")) {
        checkAdminResponse(
            putMappings(definition.path("mappings").toString()),
            "add the mappings of --mappings to index [" + name + "]");
      }
    }
    return parseDescription(fetchIndex().requireSuccess());
  }

  private Description parseDescription(JsonNode indices) {
    if (indices.size() != 1) {
      throw new IllegalArgumentException(
          "--index [" + name + "] names " + indices.size() + " indices, expected 1");
    }
    JsonNode index = indices.values().next();
    String indexName = indices.fieldNames().next();
    if (!index.path("aliases").path(name).path("is_write_index").asBoolean(true)) {
      throw new IllegalArgumentException(
          "alias [%s] has no write index: [is_write_index] is false for [%s]"
              .formatted(name, indexName));
    }
    return new Description(
        indexName,
        index.path("aliases").has(name) ? name : null,
        UUID.fromString(index.at("/settings/index/uuid").asText()),
        new FieldMappings(index.path("mappings")));
  }

  /** Returns null if the index does not exist. */
  @Nullable Description findDescription() throws IOException {
    ApiResponse response = fetchIndex();
    return response.status() == 404 ? null : parseDescription(response.requireSuccess());
  }

  /** Returns false if the index exists, as after a lost response. */
  private boolean createIndex(ObjectNode definition) throws IOException {
    ApiResponse response = sendRequest("PUT", path, definition.toString());
    if (response.parseError().path("type").asText().equals("resource_already_exists_exception")) {
      return false;
    }
    checkAdminResponse(
        response, "create index [" + name + "]" + (definition.isEmpty() ? "" : " from --mappings"));
    return true;
  }

  ApiResponse putMappings(String mappingsJson) throws IOException {
    return sendRequest("PUT", path + "/_mapping", mappingsJson);
  }

  /** Throws unless {@code response} is a success. {@code action} continues "may not". */
  private static void checkAdminResponse(ApiResponse response, String action) throws IOException {
    if (response.status() == 403) {
      throw new IOException(
          "the credential may not %s: %s. No row was written. Ask an administrator to do that, and then run the command without --mappings."
              .formatted(action, response));
    }
    response.checkSuccess();
  }

  /** A load needs no metadata majority. It notices an outdated answer after each batch. */
  private ApiResponse fetchIndex() throws IOException {
    return sendRequest("GET", path + "?local=true", null);
  }

  /** Throws if the index was deleted, or the alias has other indices. A bulk would not tell. */
  FieldMappings fetchMappings(Description expected) throws IOException {
    ApiResponse response = fetchIndex();
    boolean isAlias = expected.alias() != null;
    JsonNode indices =
        response.status() == 404 ? MissingNode.getInstance() : response.requireSuccess();
    if (isAlias && !isSoleWriteIndex(expected, name)) {
      throw new IOException(
          "alias [%s] was changed during the load. To resume in its earlier index, pass --index %s"
              .formatted(name, expected.name()));
    }
    if (!indices
        .path(expected.name())
        .at("/settings/index/uuid")
        .asText()
        .equals(expected.uuid().toString())) {
      throw new IOException(
          "index [%s] was deleted during the load. Running the same command again loads the whole file."
              .formatted(expected.name()));
    }
    return new FieldMappings(indices.path(expected.name()).path("mappings"));
  }

  /** Returns whether {@code alias} has only {@code index}, and writes to it. */
  private boolean isSoleWriteIndex(Description index, String alias) throws IOException {
    JsonNode members = fetchMembers(alias);
    return members.size() == 1 && isWriteIndex(index, alias, members);
  }

  /** Returns whether {@code alias} writes to {@code index}, whatever other members it has. */
  boolean isWriteIndex(Description index, String alias) throws IOException {
    return isWriteIndex(index, alias, fetchMembers(alias));
  }

  private static boolean isWriteIndex(Description index, String alias, JsonNode members) {
    JsonNode entry = members.path(index.name()).path("aliases").path(alias);
    return entry.isObject() && entry.path("is_write_index").asBoolean(members.size() == 1);
  }

  private JsonNode fetchMembers(String alias) throws IOException {
    // Unlike [/_alias/NAME], which selects all indices, this needs no metadata majority.
    ApiResponse response =
        sendRequest("GET", "/" + ApiClient.encodeComponent(alias) + "/_alias", null);
    return response.status() == 404 ? MissingNode.getInstance() : response.requireSuccess();
  }

  void refreshIndex() throws IOException {
    sendRequest("POST", path + "/_refresh", null).requireSuccess();
  }

  private ApiResponse sendRequest(String method, String target, @Nullable String body)
      throws IOException {
    return client.sendWithRetries(method, target, body, retryPolicy);
  }
}
