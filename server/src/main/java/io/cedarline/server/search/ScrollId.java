package io.cedarline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.runtime.MemoryReservation;
import java.util.Base64;

/**
 * The whole state of a scroll, so that any node can continue it and a retry reads the same page
 * again. As text it is URL-safe Base64 of a JSON object with the format version 1.
 *
 * @param search the client's search body, without aggregations
 * @param after the sort values of the last hit so far, or an empty array
 * @param matchCount the total of the first page
 */
record ScrollId(
    String pointInTimeId,
    ObjectNode search,
    long nowMillis,
    JsonNode after,
    long matchCount,
    Kind kind) {
  private static final int FORMAT_VERSION = 1;

  /** The id, its page and the next id each have a copy of the search. */
  private static final int TREE_COUNT = 3;

  /** What sending the id does. */
  enum Kind {
    /**
     * Returned with the first page, and refused once it has returned hits. OpenSearch's ids do not
     * change, so a second use is either a retry or a request for the third page.
     */
    FIRST,
    /** May be sent any number of times, because its client evidently follows the latest id. */
    LATER
  }

  /** Parses the output of {@link #encode}; other text raises a 400. */
  static ScrollId decode(String text, MemoryReservation memory) {
    JsonNode id;
    Kind kind;
    try {
      byte[] json = Base64.getUrlDecoder().decode(text);
      memory.reserve(TREE_COUNT * JsonMemory.estimateNodeBytes(json, Integer.MAX_VALUE));
      id = Json.parseObject(json, ErrorType.ILLEGAL_ARGUMENT, "[scroll_id]");
      kind = Kind.valueOf(id.path("kind").asText());
    } catch (IllegalArgumentException e) {
      throw new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, describeInvalid(text), e);
    }
    if (id.path("format").asInt() != FORMAT_VERSION
        || !(id.get("search") instanceof ObjectNode search)
        || !id.path("after").isArray()) {
      throw new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, describeInvalid(text));
    }
    return new ScrollId(
        id.path("pit").asText(),
        search,
        id.path("now").asLong(),
        id.path("after"),
        id.path("total").asLong(),
        kind);
  }

  private static String describeInvalid(String text) {
    return "[%.64s] is not a scroll id".formatted(text);
  }

  String encode() {
    ObjectNode id = Json.MAPPER.createObjectNode().put("format", FORMAT_VERSION);
    id.put("pit", pointInTimeId)
        .put("now", nowMillis)
        .put("total", matchCount)
        .put("kind", kind.name());
    id.set("search", search);
    id.set("after", after);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Json.toBytes(id));
  }
}
