package io.cedarline.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterPathTest {
  private static final String BODY =
      "{\"took\":1,\"hits\":[{\"id\":1,\"doc\":{\"a.b\":2}},{\"id\":3}],\"none\":[]}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          took,none        | {"took":1,"none":[]}
          hits.id          | {"hits":[{"id":1},{"id":3}]}
          h*s.*.a.b        | {"hits":[{"doc":{"a.b":2}}]}
          **.id            | {"hits":[{"id":1},{"id":3}]}
          hits.**,-**.doc  | {"hits":[{"id":1},{"id":3}]}
          -hits            | {"took":1,"none":[]}
          took.x,missing   | {}
          """)
  void keepsTheSelectedFields(String expressions, String expected) throws IOException {
    assertThat(FilterPath.apply(List.of(expressions.split(",")), Json.MAPPER.readTree(BODY)))
        .hasToString(expected);
  }
}
