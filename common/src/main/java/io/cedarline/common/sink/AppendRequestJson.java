package io.cedarline.common.sink;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.index.Limits;
import io.cedarline.common.json.Json;
import io.cedarline.common.json.RawJsonWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes and strictly parses the body of an append request. Events pass through byte for byte. */
public final class AppendRequestJson {
  /** The request, the batch array, a batch, the event array and an event enclose a document. */
  private static final int ENVELOPE_DEPTH = 5;

  private static final int BATCH_HEADER_BYTES = 192;

  /** Accepts every document that a node accepts, because a refused event would block its feed. */
  private static final JsonFactory FACTORY =
      Json.createFactoryBuilder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.MAX_JSON_DEPTH + ENVELOPE_DEPTH)
                  .maxNumberLength(SinkProtocol.MAX_REQUEST_BYTES)
                  .maxNameLength(Limits.MAX_JSON_NAME_BYTES)
                  .build())
          .build();

  private final byte[] body;
  private final JsonParser parser;
  private int eventCount;

  private AppendRequestJson(byte[] body, JsonParser parser) {
    this.body = body;
    this.parser = parser;
  }

  public static byte[] encode(AppendRequest request) {
    int capacity = BATCH_HEADER_BYTES;
    for (SinkBatch batch : request.batches()) {
      capacity += BATCH_HEADER_BYTES + RawJsonWriter.measureArray(batch.events());
    }
    RawJsonWriter output = new RawJsonWriter(capacity);
    output.writeSyntax("{\"version\":").writeNumber(SinkProtocol.VERSION);
    output.writeSyntax(",\"index_uuid\":").writeString(request.feed().indexUuid().toString());
    output.writeSyntax(",\"consumer_uuid\":").writeString(request.feed().consumerUuid().toString());
    output.writeSyntax(",\"batches\":[");
    String separator = "";
    for (SinkBatch batch : request.batches()) {
      output
          .writeSyntax(separator)
          .writeSyntax("{\"range\":")
          .writeString(batch.range().toString());
      output.writeSyntax(",\"start\":").writeNumber(batch.start());
      output.writeSyntax(",\"from\":").writeNumber(batch.from());
      output.writeSyntax(",\"to\":").writeNumber(batch.to());
      if (batch.token() != SinkBatch.NO_TOKEN) {
        output.writeSyntax(",\"token\":").writeString(Long.toString(batch.token()));
      }
      output.writeSyntax(",\"events\":").writeArray(batch.events()).writeSyntax("}");
      separator = ",";
    }
    return output.writeSyntax("]}").toByteArray();
  }

  /** Parses {@code body}, or throws a 400 that names the cause. */
  public static AppendRequest parse(byte[] body) {
    try (JsonParser parser = FACTORY.createParser(body)) {
      return new AppendRequestJson(body, parser).parseRequest();
    } catch (IOException | IllegalArgumentException e) {
      throw new CedarlineException(
          ErrorType.PARSING, "invalid append request: " + Json.describeFailure(e), e);
    }
  }

  private AppendRequest parseRequest() throws IOException {
    parser.nextToken();
    expectToken(JsonToken.START_OBJECT, "the body must be an object");
    Long version = null;
    UUID indexUuid = null;
    UUID consumerUuid = null;
    List<SinkBatch> batches = null;
    Set<String> seenFields = new HashSet<>();
    while (advanceToValue(seenFields)) {
      switch (parser.currentName()) {
        case "version" -> version = parseVersion();
        case "index_uuid" -> indexUuid = parseUuid();
        case "consumer_uuid" -> consumerUuid = parseUuid();
        case "batches" -> batches = parseBatches();
        default -> throw createUnknownFieldError();
      }
    }
    if (parser.nextToken() != null) {
      throw new IllegalArgumentException("content follows the request object");
    }
    requireField("version", version);
    return new AppendRequest(
        new FeedId(
            requireField("index_uuid", indexUuid), requireField("consumer_uuid", consumerUuid)),
        requireField("batches", batches));
  }

  private List<SinkBatch> parseBatches() throws IOException {
    expectToken(JsonToken.START_ARRAY, "[batches] must be an array");
    List<SinkBatch> batches = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (batches.size() == SinkProtocol.MAX_BATCH_COUNT) {
        throw new IllegalArgumentException(
            "[batches] has more than " + SinkProtocol.MAX_BATCH_COUNT + " elements");
      }
      batches.add(parseBatch());
    }
    return batches;
  }

  private SinkBatch parseBatch() throws IOException {
    expectToken(JsonToken.START_OBJECT, "each batch must be an object");
    HashRange range = null;
    Long start = null;
    Long from = null;
    Long to = null;
    long token = SinkBatch.NO_TOKEN;
    List<byte[]> events = null;
    Set<String> seenFields = new HashSet<>();
    while (advanceToValue(seenFields)) {
      switch (parser.currentName()) {
        case "range" -> range = HashRange.parse(parseString());
        case "start" -> start = parseLong();
        case "from" -> from = parseLong();
        case "to" -> to = parseLong();
        case "token" -> token = parseToken();
        case "events" -> events = parseEvents();
        default -> throw createUnknownFieldError();
      }
    }
    return new SinkBatch(
        requireField("range", range),
        requireField("start", start),
        requireField("from", from),
        requireField("to", to),
        requireField("events", events),
        token);
  }

  private List<byte[]> parseEvents() throws IOException {
    expectToken(JsonToken.START_ARRAY, "[events] must be an array");
    List<byte[]> events = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (++eventCount > SinkProtocol.MAX_EVENT_COUNT) {
        throw new IllegalArgumentException(
            "[batches] has more than " + SinkProtocol.MAX_EVENT_COUNT + " events");
      }
      expectToken(JsonToken.START_OBJECT, "each event must be an object");
      int start = getTokenOffset();
      parser.skipChildren();
      events.add(Arrays.copyOfRange(body, start, getTokenOffset() + 1));
    }
    return events;
  }

  private int getTokenOffset() {
    return Math.toIntExact(parser.currentTokenLocation().getByteOffset());
  }

  /** Moves to the value of the object's next field, and returns false at the object's end. */
  private boolean advanceToValue(Set<String> seenFields) throws IOException {
    if (parser.nextToken() == JsonToken.END_OBJECT) {
      return false;
    }
    if (!seenFields.add(parser.currentName())) {
      throw new IllegalArgumentException("duplicate field [" + parser.currentName() + "]");
    }
    parser.nextToken();
    return true;
  }

  private long parseVersion() throws IOException {
    long version = parseLong();
    if (version != SinkProtocol.VERSION) {
      throw new IllegalArgumentException(
          "unsupported [version] " + version + ", expected " + SinkProtocol.VERSION);
    }
    return version;
  }

  private long parseLong() throws IOException {
    expectToken(JsonToken.VALUE_NUMBER_INT, "[" + parser.currentName() + "] must be an integer");
    return Long.parseLong(parser.getText());
  }

  private String parseString() throws IOException {
    expectToken(JsonToken.VALUE_STRING, "[" + parser.currentName() + "] must be a string");
    return parser.getText();
  }

  private long parseToken() throws IOException {
    try {
      return Long.parseLong(parseString());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("[token] must hold a 64-bit integer", e);
    }
  }

  private UUID parseUuid() throws IOException {
    String text = parseString();
    UUID uuid = UUID.fromString(text);
    if (!uuid.toString().equals(text)) {
      throw new IllegalArgumentException(
          "[" + parser.currentName() + "] must be a UUID in lowercase 8-4-4-4-12 form");
    }
    return uuid;
  }

  private void expectToken(JsonToken expected, String message) {
    if (parser.currentToken() != expected) {
      throw new IllegalArgumentException(message);
    }
  }

  private IllegalArgumentException createUnknownFieldError() throws IOException {
    return new IllegalArgumentException("unknown field [" + parser.currentName() + "]");
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("missing field [" + name + "]");
    }
    return value;
  }
}
