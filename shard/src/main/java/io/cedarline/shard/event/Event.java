package io.cedarline.shard.event;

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
    byte @Nullable [] before) {}
