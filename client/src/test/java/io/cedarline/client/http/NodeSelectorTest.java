package io.cedarline.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final URI A = URI.create("http://127.0.0.1:1");
  private static final URI B = URI.create("http://127.0.0.1:2");
  private static final URI C = URI.create("http://127.0.0.1:3");

  private long nowNanos;

  private static List<URI> selectNodes(NodeSelector selector, int requestCount) {
    return Stream.generate(() -> selector.orderNodes().get(0)).limit(requestCount).toList();
  }

  @Test
  void roundRobinSendsOneProbePerIntervalToAnUnresponsiveNode() {
    NodeSelector selector =
        new NodeSelector(List.of(A, B, C), NodeSelection.ROUND_ROBIN, () -> nowNanos);
    selector.recordFailure(B);
    assertThat(selectNodes(selector, 4)).containsExactly(A, C, A, C);
    nowNanos += NodeSelector.PROBE_INTERVAL.toNanos();
    assertThat(selectNodes(selector, 5)).containsExactly(A, B, C, A, C);
    selector.recordResponse(B);
    assertThat(selectNodes(selector, 3)).containsExactly(A, B, C);
  }

  @Test
  void stickySelectionChangesOnlyAfterAFailure() {
    NodeSelector selector =
        new NodeSelector(List.of(A, B, C), NodeSelection.STICKY, () -> nowNanos);
    assertThat(selectNodes(selector, 2)).containsExactly(A, A);
    selector.recordFailure(A);
    assertThat(selector.orderNodes()).containsExactly(B, C, A);
    nowNanos += NodeSelector.PROBE_INTERVAL.toNanos();
    assertThat(selectNodes(selector, 2)).containsExactly(B, B);
    selector.advance();
    assertThat(selectNodes(selector, 2)).containsExactly(C, C);
  }
}
