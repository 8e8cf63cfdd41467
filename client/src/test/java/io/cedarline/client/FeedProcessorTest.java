package io.cedarline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.client.ScriptedNode.Response;
import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedProcessor;
import io.cedarline.client.feed.FeedStore;
import io.cedarline.client.feed.ReadOptions;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ConnectionSettings;
import io.cedarline.client.http.RetryPolicy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedProcessorTest {
  private static final String EVENT =
      "{\"event_id\":\"e1\",\"id\":\"自転車\",\"op\":\"create\",\"origin\":\"client\","
          + "\"after\":{\"id\": \"inner\",\n\"cursor\": \"}\", \"price\": 1.50}}";

  private static Response createError(int status, String type) {
    return new Response(status, "{\"error\":{\"type\":\"" + type + "\",\"reason\":\"text\"}}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readLeavesSlowNodesForAFastOne(int slowNodeCount) throws Exception {
    String body = "{\"events\":[" + EVENT + "],\"cursor\":\"%s\"}";
    Duration timeout = Duration.ofSeconds(2);
    Duration delayPerByte = timeout.multipliedBy(2).dividedBy(body.length());
    try (ScriptedNode slow =
            new ScriptedNode(new Response(200, body.formatted("slow"), delayPerByte));
        ScriptedNode second =
            new ScriptedNode(new Response(200, body.formatted("slow"), delayPerByte));
        ScriptedNode third =
            new ScriptedNode(new Response(200, body.formatted("slow"), delayPerByte));
        ScriptedNode fast =
            new ScriptedNode(new Response(200, body.formatted("fast"), Duration.ZERO))) {
      ApiClient client =
          new ApiClient(
              List.of(slow.getUrl(), second.getUrl(), third.getUrl(), fast.getUrl())
                  .subList(3 - slowNodeCount, 4),
              ConnectionSettings.DEFAULT.withTimeout(timeout));
      FeedConsumer consumer =
          new FeedConsumer(client, RetryPolicy.withTimeout(Duration.ofSeconds(20)), "audit");
      assertThat(consumer.readPage(null, ReadOptions.DEFAULT).endCursor()).isEqualTo("fast");
    }
  }

  @Test
  void refusalDoesNotKeepAReadFromPassingASlowLink() throws Exception {
    String body = "{\"events\":[" + EVENT + "],\"cursor\":\"c1\"}";
    Duration timeout = Duration.ofSeconds(2);
    Response slow = new Response(200, body, timeout.multipliedBy(3).dividedBy(2L * body.length()));
    try (ScriptedNode node =
        new ScriptedNode(slow, new Response(503, "{}"), slow, new Response(400, "{}"))) {
      ApiClient client =
          new ApiClient(List.of(node.getUrl()), ConnectionSettings.DEFAULT.withTimeout(timeout));
      FeedConsumer consumer =
          new FeedConsumer(client, RetryPolicy.withTimeout(Duration.ofSeconds(30)), "audit");
      assertThat(consumer.readPage(null, ReadOptions.DEFAULT).endCursor()).isEqualTo("c1");
    }
  }

  @Test
  void readOutlastsTheTimeoutOnlyWhileItsResponseArrives() throws Exception {
    String body = "{\"events\":[" + EVENT + "],\"cursor\":\"c1\"}";
    Duration timeout = Duration.ofSeconds(2);
    Duration delayPerByte = timeout.multipliedBy(3).dividedBy(2L * body.length());
    try (ScriptedNode stalled = new ScriptedNode(ScriptedNode.STALL);
        ScriptedNode slow = new ScriptedNode(new Response(200, body, delayPerByte))) {
      ApiClient client =
          new ApiClient(
              List.of(stalled.getUrl(), slow.getUrl()),
              ConnectionSettings.DEFAULT.withTimeout(timeout));
      FeedConsumer consumer =
          new FeedConsumer(client, RetryPolicy.withTimeout(Duration.ofSeconds(20)), "audit");
      assertThat(consumer.readPage(null, ReadOptions.DEFAULT).endCursor()).isEqualTo("c1");
    }
  }

  @Test
  void waitsThroughFailuresAndAPauseAndCommitsNothingThatWasNotStored() throws Exception {
    List<FeedPage> pages = new ArrayList<>();
    FeedStore<SQLException> failingStore =
        new FeedStore<>() {
          @Override
          public String loadCursor() {
            return null;
          }

          @Override
          public void storePage(FeedPage page) throws SQLException {
            pages.add(page);
            throw new SQLException("the disk is full");
          }
        };
    try (ScriptedNode node =
        new ScriptedNode(
            ScriptedNode.DISCONNECT,
            createError(503, "consumer_not_ready_exception"),
            createError(409, "consumer_paused_exception"),
            new Response(200, "{\"events\":[" + EVENT + "],\"cursor\":\"c1\"}"))) {
      CedarlineClient client = CedarlineClient.create(List.of(node.getUrl()));
      FeedProcessor processor = new FeedProcessor(client.getConsumer("audit"), ReadOptions.DEFAULT);
      assertThatThrownBy(() -> processor.run(failingStore)).hasMessage("the disk is full");
      assertThat(node.bodies).allMatch(body -> body.contains("max_events"));
    }
    assertThat(pages).map(FeedPage::endCursor).containsExactly("c1");
    assertThat(pages.get(0).events().get(0).documentId()).isEqualTo("自転車");
    assertThat(pages.get(0).events().get(0).json()).isEqualTo(EVENT.getBytes(UTF_8));
  }
}
