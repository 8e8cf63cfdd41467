package io.cedarline.cli.backup;

import io.cedarline.common.id.HashRange;
import io.cedarline.shard.event.Event;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The sequence number at which each page of documents was read. An event below it is a part of the
 * backup's state. Thread-safe.
 */
final class PageSequences {
  /** A null {@code id} follows all ids with {@code hash}. */
  private record DocumentKey(long hash, byte @Nullable [] id) {}

  private final NavigableMap<DocumentKey, Long> sequencesByLastKey =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(DocumentKey::hash)
              .thenComparing(DocumentKey::id, Comparator.nullsLast(Arrays::compareUnsigned)));

  void addPage(long lastHash, byte @Nullable [] lastId, long nextSequence) {
    sequencesByLastKey.put(new DocumentKey(lastHash, lastId), nextSequence);
  }

  /** Needs all pages. {@code event} must come from {@link Event#exportFrom}. */
  boolean includesEvent(Event event) {
    byte[] id = Objects.requireNonNullElse(event.documentId(), "").getBytes(StandardCharsets.UTF_8);
    return Objects.requireNonNull(event.source()).positions().getLast().sequence()
        < sequencesByLastKey.ceilingEntry(new DocumentKey(event.hash(), id)).getValue();
  }

  /** Needs all pages. No event of {@code range} at or above the result is included. */
  long findEndSequence(HashRange range) {
    DocumentKey lastKey = sequencesByLastKey.ceilingKey(new DocumentKey(range.end() - 1, null));
    return Collections.max(
        sequencesByLastKey
            .subMap(new DocumentKey(range.start(), new byte[0]), true, lastKey, true)
            .values());
  }
}
