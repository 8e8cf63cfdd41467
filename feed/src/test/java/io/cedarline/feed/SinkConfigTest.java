package io.cedarline.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SinkConfigTest {
  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1:9203, http://127.0.0.1:9203/topics/prices/append",
    "https://localhost/queue/, https://localhost/queue/topics/prices/append",
    "http://[::1]:1/queue, http://[::1]:1/queue/topics/prices/append"
  })
  void appendPathFollowsTheBaseUrl(String url, String expected) {
    assertThat(SinkConfig.parse(url, "prices").toAppendUri()).hasToString(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "127.0.0.1:9203",
        "ftp://127.0.0.1",
        "http:///queue",
        "http://127.0.0.1:0",
        "http://127.0.0.1:65536",
        "http://user:secret@127.0.0.1",
        "http://127.0.0.1/other?",
        "http://127.0.0.1/other#",
        "http://127.0.0.1/a\r\nb"
      })
  void refusesInvalidUrlWithoutRepeatingIt(String url) {
    assertThatThrownBy(() -> SinkConfig.parse(url, "prices"))
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining("[sink.url]")
        .hasMessageNotContaining("127.0.0.1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "a/b", "a?b", "a b", "a\n"})
  void refusesTopicThatIsNotOnePathSegment(String topic) {
    assertThatThrownBy(() -> SinkConfig.parse("http://127.0.0.1", topic))
        .hasMessageContaining("invalid topic name");
  }
}
