package io.cedarline.cluster.index;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the JSON forms of alias changes. Filters and routing are refused by name. */
public final class AliasParser {
  private static final int MAX_ACTION_COUNT = 1000;
  private static final String WRITE_INDEX = "is_write_index";

  private AliasParser() {}

  /** Parses the body of {@code POST /_aliases}. */
  public static List<AliasAction> parseActions(JsonNode body) {
    checkKeys(body, "request body", List.of("actions"));
    JsonNode entries = body.path("actions");
    if (!entries.isArray() || entries.isEmpty()) {
      throw createError("[actions] must be a non-empty array");
    }
    List<AliasAction> actions = new ArrayList<>();
    for (JsonNode entry : entries) {
      checkKeys(entry, "alias action", List.of("add", "remove", "remove_index"));
      if (entry.size() != 1) {
        throw createError("an alias action must have exactly one of [add, remove, remove_index]");
      }
      Map.Entry<String, JsonNode> action = entry.properties().iterator().next();
      actions.addAll(parseAction(action.getKey(), action.getValue()));
    }
    return checkCount(actions);
  }

  private static List<AliasAction> parseAction(String type, JsonNode options) {
    if (type.equals("remove_index")) {
      checkKeys(options, type, List.of("index", "indices"));
      return List.of(
          new AliasAction(AliasAction.Type.REMOVE_INDEX, readIndices(options), "", null, false));
    }
    boolean adds = type.equals("add");
    checkKeys(
        options,
        type,
        List.of("index", "indices", "alias", "aliases", adds ? WRITE_INDEX : "must_exist"));
    String indices = readIndices(options);
    Boolean writeIndex = readBoolean(options, WRITE_INDEX);
    boolean mustExist = Boolean.TRUE.equals(readBoolean(options, "must_exist"));
    AliasAction.Type actionType = adds ? AliasAction.Type.ADD : AliasAction.Type.REMOVE;
    return readNames(options, "alias", "aliases").stream()
        .map(alias -> new AliasAction(actionType, indices, alias, writeIndex, mustExist))
        .toList();
  }

  /** Parses the {@code aliases} object of an index creation. It may be a missing node. */
  static List<AliasAction> parseIndexAliases(String indexName, JsonNode aliases) {
    if (!aliases.isMissingNode() && !aliases.isObject()) {
      throw createError("[aliases] must be an object");
    }
    return checkCount(
        aliases.properties().stream()
            .map(alias -> parseAddition(indexName, alias.getKey(), alias.getValue()))
            .toList());
  }

  /** Parses the options of one alias, as in {@code PUT /{index}/_alias/{name}}. */
  public static AliasAction parseAddition(String indices, String alias, JsonNode options) {
    checkKeys(options, "alias " + alias, List.of(WRITE_INDEX));
    return new AliasAction(
        AliasAction.Type.ADD, indices, alias, readBoolean(options, WRITE_INDEX), false);
  }

  private static String readIndices(JsonNode options) {
    return String.join(",", readNames(options, "index", "indices"));
  }

  private static List<String> readNames(JsonNode options, String singularKey, String pluralKey) {
    if (options.has(singularKey) == options.has(pluralKey)) {
      throw createError("exactly one of [" + singularKey + "] and [" + pluralKey + "] is required");
    }
    String key = options.has(singularKey) ? singularKey : pluralKey;
    JsonNode value = options.path(key);
    List<JsonNode> names = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (names.isEmpty() || !names.stream().allMatch(JsonNode::isTextual)) {
      throw createError("[" + key + "] must be a string or a non-empty array of strings");
    }
    return names.stream().map(JsonNode::asText).toList();
  }

  private static @Nullable Boolean readBoolean(JsonNode options, String key) {
    if (!options.hasNonNull(key)) {
      return null;
    }
    if (!options.path(key).isBoolean()) {
      throw createError("[" + key + "] must be true or false");
    }
    return options.path(key).booleanValue();
  }

  /** Checks that {@code object} is an object without keys besides {@code supportedKeys}. */
  public static void checkKeys(JsonNode object, String subject, List<String> supportedKeys) {
    if (!object.isObject()) {
      throw createError("[" + subject + "] must be an object");
    }
    for (Map.Entry<String, JsonNode> property : object.properties()) {
      if (!supportedKeys.contains(property.getKey())) {
        throw createError(
            "[%s] does not support [%s]; supported keys are %s"
                .formatted(subject, property.getKey(), supportedKeys));
      }
    }
  }

  private static List<AliasAction> checkCount(List<AliasAction> actions) {
    if (actions.size() > MAX_ACTION_COUNT) {
      throw createError("a request can change at most " + MAX_ACTION_COUNT + " aliases");
    }
    return actions;
  }

  private static CedarlineException createError(String reason) {
    return new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, reason);
  }
}
