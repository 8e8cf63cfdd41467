package io.cedarline.shard.event;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One committed event.
 *
 * @param hash the document's routing hash; for a marker, the lowest hash of the shard that logged
 *     it
 * @param documentId null for a marker
 * @param version the document's version after the event; 0 for a marker
 * @param idempotencyKey the key as the client sent it, or null
 * @param after the document as a UTF-8 JSON object; null for a delete; for a marker, an object that
 *     describes the operation
 * @param before the document that the event replaced or deleted, or null
 * @param recipients the consumers that receive an event of origin {@code SNAPSHOT}; otherwise empty
 */
public record Event(
    EventId id,
    Origin origin,
    EventType type,
    long hash,
    @Nullable String documentId,
    long version,
    long timestampMillis,
    @Nullable String idempotencyKey,
    byte @Nullable [] after,
    byte @Nullable [] before,
    List<UUID> recipients) {
  /** Creates an event for every consumer of {@code origin}. */
  public Event(
      EventId id,
      Origin origin,
      EventType type,
      long hash,
      @Nullable String documentId,
      long version,
      long timestampMillis,
      @Nullable String idempotencyKey,
      byte @Nullable [] after,
      byte @Nullable [] before) {
    this(
        id,
        origin,
        type,
        hash,
        documentId,
        version,
        timestampMillis,
        idempotencyKey,
        after,
        before,
        List.of());
  }
}
