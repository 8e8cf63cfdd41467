package io.cedarline.search.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilterTest {
  private static final byte[] SOURCE =
      """
      {"a":1.50,"b":{"c":1,"d":2},"e":[{"f":1},{"g":2},3],"h.i":4}\
      """
          .getBytes(UTF_8);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "a"                                   | {"a":1.50}
          ["b.c","missing"]                     | {"b":{"c":1}}
          "e.f"                                 | {"e":[{"f":1}]}
          "*.d"                                 | {"b":{"d":2}}
          "h"                                   | {"h.i":4}
          {"includes":"b","excludes":"b.*"}     | {"b":{}}
          {"excludes":["a","b","h","e.g"]}      | {"e":[{"f":1},3]}
          "missing"                             | {}
          """)
  void selectsFields(String filter, String expected) throws IOException {
    byte[] actual = SourceFilter.parse(Json.MAPPER.readTree(filter)).apply(SOURCE);
    assertThat(new String(actual, UTF_8)).isEqualTo(expected);
  }

  @Test
  void parsesUrlParameters() {
    assertThat(SourceFilter.parseParameters(null, null, null)).isNull();
    assertThat(SourceFilter.parseParameters("false", null, null).apply(SOURCE)).isNull();
    assertThat(SourceFilter.parseParameters("true", null, null).apply(SOURCE)).isSameAs(SOURCE);
    assertThat(SourceFilter.parseParameters("a,b", null, "c"))
        .isEqualTo(new SourceFilter(true, List.of("a", "b"), List.of("c")));
  }

  @Test
  void rejectsUnknownKey() {
    assertThatThrownBy(() -> SourceFilter.parse(Json.MAPPER.readTree("{\"only\":[]}")))
        .hasMessageContaining("[only]");
  }

  private static final List<String> KEYS = List.of("a", "b", "a.b", "é", "\"q", "", "title", "\\");
  private static final List<String> PATTERNS =
      List.of("a", "b", "a.b", "a.*", "*.b", "*", "é", "\"q", "t*e", "b.a.b", "", "\\");

  private static <T> T pick(List<T> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }

  private static JsonNode createValue(RandomGenerator random, int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(depth > 3 ? 2 : 0, 5);
    ObjectNode object = Json.MAPPER.createObjectNode();
    ArrayNode array = object.arrayNode();
    for (int i = kind < 2 ? random.nextInt(4) : 0; i > 0; i--) {
      JsonNode value = createValue(random, depth + 1);
      object.set(pick(KEYS, random), value);
      array.add(value);
    }
    return switch (kind) {
      case 0 -> object;
      case 1 -> array;
      case 2 ->
          object.textNode(
              random
                  .ints(random.nextInt(20))
                  .mapToObj(_ -> pick(List.of("x", "}", "],", "\\", "\"", "日", " :"), random))
                  .collect(Collectors.joining()));
      case 3 -> object.numberNode(random.nextInt());
      default -> random.nextBoolean() ? object.nullNode() : object.booleanNode(true);
    };
  }

  private static List<String> pickPatterns(RandomGenerator random) {
    return random.ints(random.nextInt(3)).mapToObj(_ -> pick(PATTERNS, random)).toList();
  }

  @Test
  void selectsFromBytesWhatTheReferenceSelectsFromATree() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    List<ObjectWriter> writers =
        List.of(
            Json.MAPPER.writer(),
            Json.MAPPER.writerWithDefaultPrettyPrinter(),
            Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII));
    for (int i = 0; i < 3_000; i++) {
      SourceFilter filter = new SourceFilter(true, pickPatterns(random), pickPatterns(random));
      UnaryOperator<byte[]> selector = filter.createSelector();
      for (int j = 0; j < 10; j++) {
        JsonNode source = createValue(random, 0);
        byte[] bytes = pick(writers, random).writeValueAsBytes(source);

        assertThat(Json.MAPPER.readTree(selector.apply(bytes)))
            .as("%s on %s", filter, source)
            .isEqualTo(new TreeSourceFilter(filter.includes(), filter.excludes()).apply(source));
      }
    }
  }
}
