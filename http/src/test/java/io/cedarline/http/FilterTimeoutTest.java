package io.cedarline.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FilterTimeoutTest {
  private final FilterExecutor executor = new FilterExecutor(1);

  @Test
  void patternsWithoutAWildcardInANameAreNotComparedOneByOne() {
    List<String> patterns = IntStream.range(0, 10_000).mapToObj(i -> "**.x" + i).toList();
    byte[] body = ("{\"docs\":[" + "{\"a\":1},".repeat(200_000) + "{\"x7\":2}]}").getBytes(UTF_8);
    ResponseFormat format = new ResponseFormat(false, patterns, false, false);

    RestResponse response =
        format
            .applyCancellable(RestResponse.ofJsonBytes(200, body), _ -> {}, executor, () -> false)
            .join();

    assertThat(response.body()).asString(UTF_8).isEqualTo("{\"docs\":[{\"x7\":2}]}");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void slowFilterHoldsNeitherItsCallerNorAnotherFilter() {
    List<String> patterns = IntStream.range(0, 10_000).mapToObj(i -> "**.x*" + i).toList();
    ResponseFormat format = new ResponseFormat(false, patterns, false, false);
    AtomicBoolean isInputClosed = new AtomicBoolean();

    var slowResponse =
        format.applyCancellable(createResponse(1_000_000), _ -> {}, executor, isInputClosed::get);
    var shortResponse =
        format.applyCancellable(createResponse(2_000), _ -> {}, executor, () -> false);

    assertThat(shortResponse.join().body()).asString(UTF_8).isEqualTo("{}");
    assertThat(slowResponse).isNotDone();
    isInputClosed.set(true);
  }

  private static RestResponse createResponse(int documentCount) {
    String body = "{\"docs\":[" + "{\"a\":1},".repeat(documentCount) + "1]}";
    return RestResponse.ofJsonBytes(200, body.getBytes(UTF_8));
  }

  /** Without the timeout, this takes many minutes. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void filterPathStopsAfterItsClientHasLeft() {
    List<String> patterns = IntStream.range(0, 10_000).mapToObj(i -> "**.x*" + i).toList();
    ResponseFormat format = new ResponseFormat(false, patterns, false, false);

    assertThatThrownBy(
            () ->
                format
                    .applyCancellable(createResponse(1_000_000), _ -> {}, executor, () -> true)
                    .join())
        .cause()
        .hasMessageContaining("[filter_path] took over 1 s")
        .isInstanceOfSatisfying(
            CedarlineException.class, error -> assertThat(error.getType().status()).isEqualTo(500));
  }
}
