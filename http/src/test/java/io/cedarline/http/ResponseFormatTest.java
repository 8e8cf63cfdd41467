package io.cedarline.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.common.simulation.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseFormatTest {
  @Test
  void prettyIndentsTheResponse() {
    assertResponseIsIndented(_ -> {});
  }

  @Test
  @KnownIssue(id = "J22", message = "indented body")
  void prettyIndentsTheResponseWithoutFreeMemory() {
    assertResponseIsIndented(
        _ -> {
          throw new CedarlineException(ErrorType.REJECTED, "the memory budget is exhausted");
        });
  }

  private static void assertResponseIsIndented(MemoryReservation memory) {
    RestResponse response =
        new ResponseFormat(true, List.of(), false, false)
            .apply(RestResponse.ofJsonBytes(200, "{\"a\":1}".getBytes(UTF_8)), memory);

    assertThat(new String(response.body(), UTF_8))
        .as("indented body")
        .isEqualTo("{\n  \"a\" : 1\n}\n");
  }
}
