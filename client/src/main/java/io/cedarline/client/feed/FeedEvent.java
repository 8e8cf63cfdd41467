package io.cedarline.client.feed;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.http.ClientJson;
import org.jspecify.annotations.Nullable;

/**
 * One event. Its documents are parsed only on request.
 *
 * @param documentId null for a marker
 * @param operation {@code create}, {@code update}, {@code delete}, {@code copy} or {@code marker}
 * @param json the whole event in UTF-8, byte for byte as the cluster sent it
 */
public record FeedEvent(
    String eventId,
    @Nullable String documentId,
    String operation,
    String origin,
    long seqNo,
    long version,
    byte[] json) {
  public boolean isDelete() {
    return operation.equals("delete");
  }

  /** Returns all fields, including {@code after} and {@code before}. */
  public JsonNode parseJson() {
    return ClientJson.parseTree(json);
  }
}
