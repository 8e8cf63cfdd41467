package io.cedarline.client.feed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cedarline.client.http.ClientJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the response of a read without building trees, and keeps each event's bytes. */
final class FeedPageParser {
  private FeedPageParser() {}

  static FeedPage parsePage(@Nullable String startCursor, byte[] body) throws IOException {
    List<FeedEvent> events = new ArrayList<>();
    List<String> unavailableRanges = new ArrayList<>();
    String cursor = null;
    boolean caughtUp = false;
    try (JsonParser parser = ClientJson.MAPPER.createParser(body)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "cursor" -> cursor = parser.getValueAsString();
          case "caught_up" -> caughtUp = parser.getBooleanValue();
          case "events" -> {
            while (parser.nextToken() == JsonToken.START_OBJECT) {
              events.add(parseEvent(parser, body));
            }
          }
          case "unavailable_ranges" ->
              unavailableRanges.addAll(List.of(parser.readValueAs(String[].class)));
          default -> parser.skipChildren();
        }
      }
    }
    if (cursor == null) {
      throw new IOException("the response to a feed read has no [cursor]");
    }
    return new FeedPage(
        startCursor, cursor, List.copyOf(events), List.copyOf(unavailableRanges), caughtUp);
  }

  private static FeedEvent parseEvent(JsonParser parser, byte[] body) throws IOException {
    int startOffset = (int) parser.currentTokenLocation().getByteOffset();
    String eventId = null;
    String documentId = null;
    String operation = null;
    String origin = null;
    long seqNo = 0;
    long version = 0;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "event_id" -> eventId = parser.getValueAsString();
        case "id" -> documentId = parser.getValueAsString();
        case "op" -> operation = parser.getValueAsString();
        case "origin" -> origin = parser.getValueAsString();
        case "seq_no" -> seqNo = parser.getLongValue();
        case "version" -> version = parser.getLongValue();
        default -> parser.skipChildren();
      }
    }
    if (eventId == null || operation == null || origin == null) {
      throw new IOException("a feed event lacks [event_id], [op] or [origin]");
    }
    int endOffset = (int) parser.currentLocation().getByteOffset();
    byte[] json = Arrays.copyOfRange(body, startOffset, endOffset);
    return new FeedEvent(eventId, documentId, operation, origin, seqNo, version, json);
  }
}
