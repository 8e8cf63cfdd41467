package io.cedarline.search.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockUseTest {
  @ParameterizedTest
  @ValueSource(strings = {"now/d", "+now/d", "(now/d)", "\"now/d\"", "2020 | now/d", "n\\ow/d"})
  void dateMathAnywhereInASimpleQueryStringMayReadTheClock(String text) {
    assertThat(parseSimpleQueryString(text).mayReadClock()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"red shoes", "+2020-01-01"})
  void simpleQueryStringWithoutDateMathDoesNotReadTheClock(String text) {
    assertThat(parseSimpleQueryString(text).mayReadClock()).isFalse();
  }

  private static SearchRequest parseSimpleQueryString(String text) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    ObjectNode query = body.putObject("query").putObject("simple_query_string");
    query.put("query", text).putArray("fields").add("created_at");
    return SearchRequest.parse(body, 0);
  }
}
