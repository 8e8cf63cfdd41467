package io.cedarline.common.sink;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.index.Limits;
import io.cedarline.common.json.Json;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendJsonTest {
  private static final HashRange LOWER = HashRange.ALL.divide(2).getFirst();
  private static final HashRange UPPER = HashRange.ALL.divide(2).getLast();
  private static final AppendRequest REQUEST = createRequest("{\"a\":1}");
  private static final List<BatchResult> RESULTS =
      List.of(
          new BatchResult(true, RangePositions.of(LOWER, 9)),
          new BatchResult(false, RangePositions.of(UPPER, 4)));

  private static AppendRequest createRequest(String event) {
    return new AppendRequest(
        new FeedId(new UUID(1, 1), new UUID(2, 2)),
        List.of(
            new SinkBatch(LOWER, 3, 7, 9, List.of(event.getBytes(UTF_8), "{}".getBytes(UTF_8))),
            new SinkBatch(UPPER, 2, 6, 6, List.of())));
  }

  private static void assertRoundTrip(String event) {
    AppendRequest request = createRequest(event);
    assertThat(AppendRequestJson.parse(AppendRequestJson.encode(request)))
        .usingRecursiveComparison()
        .isEqualTo(request);
  }

  @Test
  void eventsPassThroughByteForByte() {
    assertRoundTrip("{\r\n\t\"title\" : \"}]\\\" \\ud800 自行车 🚲\",\n \"price\": 1.50e3\n}");
  }

  @Test
  void acceptsTheDeepestDocumentThatANodeAccepts() {
    int depth = Limits.MAX_JSON_DEPTH;
    String document = "{\"a\":".repeat(depth) + "1" + "}".repeat(depth);
    Json.parseObject(document.getBytes(UTF_8), ErrorType.PARSING, "document");
    assertRoundTrip("{\"after\":" + document + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "version":1 | "version":2 | unsupported [version] 2
          "version":1, | '' | missing field [version]
          "version":1 | "version":1,"version":1 | duplicate field [version]
          "version":1 | "version":1,"extra":1 | unknown field [extra]
          00000000-0000-0001-0000-000000000001 | 0-0-1-0-1 | [index_uuid] must be a UUID
          "from":7 | "from":"7" | [from] must be an integer
          "from":7 | "from":7.0 | [from] must be an integer
          "from":7 | "from":10 | start <= from <= to
          "from":7 | "from":8 | 2 events do not fit
          "start":3 | "start":-1 | 0 <= start
          "to":9 | "to":99999999999999999999 | 99999999999999999999
          80000000-ffffffff | 70000000-ffffffff | disjoint and ascending
          80000000-ffffffff | ffffffff-80000000 | invalid hash range
          {"a":1} | [1] | each event must be an object
          {"a":1} | {"a":} | line 1
          []}]} | []}]}{} | content follows
          """)
  void invalidRequestNamesItsCause(String original, String replacement, String expectedMessage) {
    String valid = new String(AppendRequestJson.encode(REQUEST), UTF_8);
    byte[] body = valid.replace(original, replacement).getBytes(UTF_8);
    assertThatThrownBy(() -> AppendRequestJson.parse(body))
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void limitsTheEventsOfARequest() {
    String valid = new String(AppendRequestJson.encode(REQUEST), UTF_8);
    byte[] body =
        valid
            .replace("\"to\":9", "\"to\":999999")
            .replace("{\"a\":1}", "{},".repeat(SinkProtocol.MAX_EVENT_COUNT) + "{}")
            .getBytes(UTF_8);
    assertThatThrownBy(() -> AppendRequestJson.parse(body))
        .hasMessageContaining("more than 100000 events");
  }

  @Test
  void refusesEncodingsOtherThanUtf8() {
    byte[] body = new String(AppendRequestJson.encode(REQUEST), UTF_8).getBytes(UTF_16LE);
    assertThatThrownBy(() -> AppendRequestJson.parse(body)).isInstanceOf(CedarlineException.class);
  }

  @Test
  void responseRoundTrips() {
    assertThat(AppendResponseJson.parse(AppendResponseJson.encode(RESULTS), REQUEST))
        .isEqualTo(RESULTS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "position":9 | "position":10 | contradicts
          "position":4 | "position":6 | contradicts
          "position":4 | "position":1 | contradicts
          80000000-ffffffff | 90000000-ffffffff | contradicts
          80000000-ffffffff | 70000000-ffffffff | contradicts
          "position":4 | "position":"4" | [position] must be
          true | 1 | [accepted] must be
          "results":[ | "results":[{}, | 3 results for 2 batches
          "version":1 | "version":2 | [version] must be 1
          """)
  void responseThatTheRuleCannotProduceIsRefused(
      String original, String replacement, String expectedMessage) {
    String valid = new String(AppendResponseJson.encode(RESULTS), UTF_8);
    byte[] body = valid.replace(original, replacement).getBytes(UTF_8);
    assertThatThrownBy(() -> AppendResponseJson.parse(body, REQUEST))
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mutatedRequestIsRefusedOrYieldsWellFormedEvents() {
    fuzzParser(
        AppendRequestJson.encode(REQUEST),
        body ->
            AppendRequestJson.parse(body).batches().stream()
                .flatMap(batch -> batch.events().stream())
                .map(event -> new String(event, UTF_8))
                .forEach(event -> assertThat(event).startsWith("{").endsWith("}")));
  }

  @Test
  void mutatedResponseNeverAcceptsAnotherPosition() {
    fuzzParser(
        AppendResponseJson.encode(RESULTS),
        body -> assertThat(AppendResponseJson.parse(body, REQUEST)).startsWith(RESULTS.getFirst()));
  }

  private static void fuzzParser(byte[] valid, Consumer<byte[]> parser) {
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int i = 0; i < 30_000; i++) {
      byte[] body =
          Arrays.copyOf(valid, i % 8 == 0 ? random.nextInt(1, valid.length) : valid.length);
      for (int change = random.nextInt(3); change >= 0; change--) {
        body[random.nextInt(body.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
      }
      try {
        parser.accept(body);
      } catch (CedarlineException e) {
        assertThat(e.getType().status()).isEqualTo(400);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 29_999);
  }
}
