package io.cedarline.shard.event;

import io.cedarline.common.sink.FeedId;
import java.util.ArrayList;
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
 * @param recipients the only consumers that receive a restored event, or one of origin {@code
 *     SNAPSHOT}; otherwise empty
 * @param source null unless the event is in a backup or comes from one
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
    List<UUID> recipients,
    @Nullable EventSource source) {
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
        List.of(),
        null);
  }

  /** Returns the id that clients see. For a restored event, {@code id} is only a log position. */
  public EventId getOriginalId() {
    return source == null ? id : source.id();
  }

  public Event withIdentity(
      EventId newId, List<UUID> newRecipients, @Nullable EventSource newSource) {
    return new Event(
        newId,
        origin,
        type,
        hash,
        documentId,
        version,
        timestampMillis,
        idempotencyKey,
        after,
        before,
        newRecipients,
        newSource);
  }

  public Event withRecipients(List<UUID> newRecipients) {
    return withIdentity(id, newRecipients, source);
  }

  /** Returns this event with only its positions in {@code feeds}, those of one recipient. */
  public Event retainPositions(List<FeedId> feeds) {
    return source == null
        ? this
        : withIdentity(
            id,
            recipients,
            new EventSource(
                source.id(),
                source.positions().stream()
                    .filter(position -> feeds.contains(position.feed()))
                    .toList()));
  }

  /** Returns this event as a backup of {@code feed} stores it. */
  public Event exportFrom(FeedId feed) {
    List<EventSource.Position> positions =
        new ArrayList<>(source == null ? List.of() : source.positions());
    positions.add(new EventSource.Position(feed, id.sequence()));
    return withIdentity(getOriginalId(), List.of(), new EventSource(getOriginalId(), positions));
  }
}
