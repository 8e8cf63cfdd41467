package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.ReadOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the events of one page, because a second read from its cursor can end elsewhere.
 *
 * @param partitionCount the number of partitions over which the page's keys were distributed
 * @param eventIds one id per line, in gzip and then Base64
 */
record PageReference(
    @JsonProperty("start_cursor") @Nullable String startCursor,
    @JsonProperty("partition_count") int partitionCount,
    @JsonProperty("event_ids") String eventIds) {

  static PageReference of(FeedPage page, int partitionCount) throws IOException {
    String lines = page.events().stream().map(FeedEvent::eventId).collect(Collectors.joining("\n"));
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(Base64.getEncoder().wrap(compressed))) {
      output.write(lines.getBytes(UTF_8));
    }
    return new PageReference(page.startCursor(), partitionCount, compressed.toString(UTF_8));
  }

  /** Reads the page's events again. The result is empty if the feed ends without some of them. */
  Optional<List<FeedEvent>> readEvents(FeedConsumer consumer) throws IOException {
    Set<String> missingIds = decodeEventIds();
    List<FeedEvent> events = new ArrayList<>();
    String cursor = startCursor;
    while (true) {
      FeedPage page = consumer.readPage(cursor, ReadOptions.DEFAULT);
      for (FeedEvent event : page.events()) {
        if (missingIds.remove(event.eventId())) {
          events.add(event);
        }
      }
      if (missingIds.isEmpty()) {
        return Optional.of(events);
      }
      if (page.caughtUp()) {
        return Optional.empty();
      }
      cursor = page.endCursor();
    }
  }

  private Set<String> decodeEventIds() throws IOException {
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(eventIds)))) {
      return new HashSet<>(new String(input.readAllBytes(), UTF_8).lines().toList());
    }
  }
}
