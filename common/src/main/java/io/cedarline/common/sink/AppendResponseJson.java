package io.cedarline.common.sink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.json.Json;
import java.util.ArrayList;
import java.util.List;

/** Encodes and parses the body of a successful append response. */
public final class AppendResponseJson {
  private AppendResponseJson() {}

  public static byte[] encode(List<BatchResult> results) {
    ObjectNode root = Json.MAPPER.createObjectNode().put("version", SinkProtocol.VERSION);
    ArrayNode resultNodes = root.putArray("results");
    for (BatchResult result : results) {
      ObjectNode resultNode = resultNodes.addObject().put("accepted", result.accepted());
      ArrayNode cursor = resultNode.putArray("cursor");
      for (RangePositions.Entry entry : result.cursor().entries()) {
        cursor.addObject().put("range", entry.range().toString()).put("position", entry.position());
      }
      if (result.tokens() != null) {
        ArrayNode tokens = resultNode.putArray("tokens");
        for (RangePositions.Entry entry : result.tokens().entries()) {
          if (entry.position() != SinkBatch.NO_TOKEN) {
            tokens
                .addObject()
                .put("range", entry.range().toString())
                .put("token", Long.toString(entry.position()));
          }
        }
      }
    }
    return Json.toBytes(root);
  }

  /**
   * Parses the answer to {@code request}. An answer that {@link SinkCursor} could not have given is
   * refused, because a publisher that believed it could skip events.
   */
  public static List<BatchResult> parse(byte[] body, AppendRequest request) {
    ObjectNode root = Json.parseObject(body, ErrorType.PARSING, "the append response");
    try {
      if (getLong(root, "version") != SinkProtocol.VERSION) {
        throw new IllegalArgumentException("[version] must be " + SinkProtocol.VERSION);
      }
      JsonNode resultNodes = getArray(root, "results");
      if (resultNodes.size() != request.batches().size()) {
        throw new IllegalArgumentException(
            "%d results for %d batches".formatted(resultNodes.size(), request.batches().size()));
      }
      List<BatchResult> results = new ArrayList<>();
      for (SinkBatch batch : request.batches()) {
        results.add(parseResult(resultNodes.get(results.size()), batch));
      }
      return results;
    } catch (IllegalArgumentException e) {
      throw new CedarlineException(
          ErrorType.PARSING, "invalid append response: " + e.getMessage(), e);
    }
  }

  private static BatchResult parseResult(JsonNode node, SinkBatch batch) {
    if (!node.path("accepted").isBoolean()) {
      throw new IllegalArgumentException("[accepted] must be a boolean");
    }
    List<RangePositions.Entry> entries = new ArrayList<>();
    for (JsonNode entry : getArray(node, "cursor")) {
      HashRange range = HashRange.parse(entry.path("range").asText());
      entries.add(new RangePositions.Entry(range, getLong(entry, "position")));
    }
    BatchResult result =
        new BatchResult(node.path("accepted").asBoolean(), new RangePositions(entries));
    boolean consistent =
        result.accepted()
            ? result.cursor().equals(RangePositions.of(batch.range(), batch.to()))
            : result.equals(SinkCursor.compare(result.cursor(), batch));
    if (!consistent) {
      throw new IllegalArgumentException(
          "[cursor] contradicts the batch for range [%s] with start=%d, from=%d, to=%d"
              .formatted(batch.range(), batch.start(), batch.from(), batch.to()));
    }
    return node.has("tokens")
        ? new BatchResult(result.accepted(), result.cursor(), parseTokens(getArray(node, "tokens")))
        : result;
  }

  private static RangePositions parseTokens(JsonNode tokens) {
    return new RangePositions(
        tokens
            .valueStream()
            .map(
                entry ->
                    new RangePositions.Entry(
                        HashRange.parse(entry.path("range").asText()),
                        Long.parseLong(entry.path("token").asText())))
            .toList());
  }

  private static JsonNode getArray(JsonNode parent, String name) {
    if (!parent.path(name).isArray()) {
      throw new IllegalArgumentException("[" + name + "] must be an array");
    }
    return parent.path(name);
  }

  private static long getLong(JsonNode parent, String name) {
    JsonNode value = parent.path(name);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new IllegalArgumentException("[" + name + "] must be a 64-bit integer");
    }
    return value.asLong();
  }
}
