package io.cedarline.search.completion;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The documents and texts that are options already, and that a further round of {@code
 * skip_duplicates} leaves out. A coordinator adds them to a suggestion from feature level 4 on.
 */
public record CompletionExclusions(Set<String> ids, Set<String> texts) {
  public static final String KEY = "_excluded";

  /** Adds one option to {@code suggestion}. */
  public static void addOption(ObjectNode suggestion, String indexName, String id, String text) {
    suggestion
        .withArrayProperty(KEY)
        .add(Json.MAPPER.createArrayNode().add(indexName).add(id).add(text));
  }

  /** Returns the exclusions of {@code suggestion} that apply to the index {@code indexName}. */
  public static CompletionExclusions parse(JsonNode suggestion, String indexName) {
    JsonNode options = suggestion.path(KEY);
    return new CompletionExclusions(
        options
            .valueStream()
            .filter(option -> option.path(0).asText().equals(indexName))
            .map(option -> option.path(1).asText())
            .collect(Collectors.toSet()),
        options.valueStream().map(option -> option.path(2).asText()).collect(Collectors.toSet()));
  }
}
