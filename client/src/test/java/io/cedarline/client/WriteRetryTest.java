package io.cedarline.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.client.ScriptedNode.Response;
import io.cedarline.client.http.ConnectionSettings;
import io.cedarline.client.http.Credentials;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteRetryTest {
  private static final String SAVED =
      "\"status\":200,\"_id\":\"L1\",\"_version\":2,\"_seq_no\":7,\"_event_id\":\"e7\"";
  private static final Write WRITE = Write.index("listings", "L1", "{}");

  private static String formatError(int status, String type) {
    return "\"status\":%d,\"error\":{\"type\":\"%s\",\"reason\":\"text\"}".formatted(status, type);
  }

  private static Response createBulkResponse(String... items) {
    return new Response(
        200,
        Arrays.stream(items)
            .map(item -> "{\"index\":{" + item + "}}")
            .collect(Collectors.joining(",", "{\"items\":[", "]}")));
  }

  /**
   * Parses {@code disconnect}, {@code proxy STATUS}, or {@code item|unchecked|request STATUS TYPE}.
   */
  private static Response parseStep(String step) {
    String[] words = step.split(" ", -1);
    if (words[0].equals("disconnect")) {
      return ScriptedNode.DISCONNECT;
    }
    int status = Integer.parseInt(words[1]);
    return switch (words[0]) {
      case "proxy" -> new Response(status, "<html>");
      case "unchecked" ->
          createBulkResponse(formatError(status, words[2]) + ",\"key_unchecked\":true");
      case "item" -> createBulkResponse(formatError(status, words[2]));
      default -> new Response(status, "{" + formatError(status, words[2]) + "}");
    };
  }

  @ParameterizedTest
  @CsvSource({
    "item 429 rejected_execution_exception, item 403 security_exception, NotApplied",
    "item 503 no_quorum_exception, item 409 index_restoring_exception, NotApplied",
    "item 503 no_quorum_exception, item 404 index_not_found_exception, NotApplied",
    "item 503 no_quorum_exception, request 401 security_exception, NotApplied",
    "item 504 outcome_unknown_exception, item 409 version_conflict_engine_exception, Rejected",
    "item 504 outcome_unknown_exception, item 400 mapper_parsing_exception, Rejected",
    "item 504 outcome_unknown_exception, item 404 index_not_found_exception, Unknown",
    "item 504 outcome_unknown_exception, item 403 security_exception, Unknown",
    "disconnect, item 400 illegal_argument_exception, Unknown",
    "disconnect, item 400 strict_dynamic_mapping_exception, Rejected",
    "item 503 no_quorum_exception, item 400 illegal_argument_exception, Rejected",
    "item 503 no_quorum_exception, unchecked 400 illegal_argument_exception, NotApplied",
    "item 503 no_quorum_exception, item 422 idempotency_key_ambiguous_exception, Unknown",
    "item 503 no_quorum_exception, item 422 idempotency_key_shared_exception, Unknown",
    "disconnect, request 401 security_exception, Unknown",
    "proxy 503, request 401 security_exception, Unknown",
    "request 429 rejected_execution_exception, item 422 idempotency_key_expired_exception, Unknown",
  })
  void aRefusalIsDefiniteOnlyIfNoEarlierAttemptCanHaveCommitted(
      String firstStep, String secondStep, String expectedType) throws IOException {
    try (ScriptedNode node = new ScriptedNode(parseStep(firstStep), parseStep(secondStep))) {
      WriteResult result =
          CedarlineClient.create(List.of(node.getUrl())).writeBulk(List.of(WRITE)).get(0);
      assertThat(result.getClass().getSimpleName()).isEqualTo(expectedType);
      assertThat(node.bodies).hasSize(2).containsOnly(node.bodies.get(0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "item 503 no_quorum_exception, NotApplied",
    "item 504 outcome_unknown_exception, Unknown",
    "disconnect, Unknown"
  })
  void reportsTheOutcomeAtTheRetryTimeout(String step, String expectedType) throws IOException {
    try (ScriptedNode node = new ScriptedNode(parseStep(step))) {
      CedarlineClient client =
          CedarlineClient.create(List.of(node.getUrl()))
              .withRetryPolicy(RetryPolicy.withTimeout(Duration.ofMillis(200)));
      assertThat(client.writeBulk(List.of(WRITE)).get(0).getClass().getSimpleName())
          .isEqualTo(expectedType);
    }
  }

  @Test
  void resendsOnlyTheRetryableItems() throws IOException {
    Write shed = Write.delete("listings", "L2");
    Response partial = createBulkResponse(SAVED, formatError(429, "rejected_execution_exception"));
    try (ScriptedNode node = new ScriptedNode(partial, createBulkResponse("\"status\":404"))) {
      assertThat(CedarlineClient.create(List.of(node.getUrl())).writeBulk(List.of(WRITE, shed)))
          .containsExactly(
              new WriteResult.Saved(WRITE, "L1", 2, 7, "e7"), new WriteResult.Unchanged(shed));
      assertThat(node.bodies.get(1)).contains(shed.getKey()).doesNotContain(WRITE.getKey());
    }
  }

  @Test
  void sendsWritesWithEqualKeyAndContentOnce() throws IOException {
    Write original = Write.create("listings", "{}").withKey("edit-1");
    Write redelivery = Write.create("listings", "{}").withKey("edit-1");
    try (ScriptedNode node = new ScriptedNode(createBulkResponse(SAVED))) {
      assertThat(
              CedarlineClient.create(List.of(node.getUrl()))
                  .writeBulk(List.of(original, redelivery)))
          .containsExactly(
              new WriteResult.Saved(original, "L1", 2, 7, "e7"),
              new WriteResult.Saved(redelivery, "L1", 2, 7, "e7"));
      assertThat(node.bodies.get(0)).containsOnlyOnce("edit-1");
    }
  }

  @Test
  void leavesANodeThatStallsInItsResponseBody() throws IOException {
    ConnectionSettings settings =
        ConnectionSettings.DEFAULT
            .withTimeout(Duration.ofSeconds(2))
            .withCredentials(Credentials.ofPassword("pricing", "pässword"));
    try (ScriptedNode stalled = new ScriptedNode(ScriptedNode.STALL);
        ScriptedNode healthy = new ScriptedNode(createBulkResponse(SAVED))) {
      CedarlineClient client =
          CedarlineClient.create(List.of(stalled.getUrl(), healthy.getUrl()), settings);
      assertThat(client.write(WRITE)).isInstanceOf(WriteResult.Saved.class);
      assertThat(healthy.bodies).containsOnly(stalled.bodies.get(0));
      assertThat(healthy.authorizations).containsOnly("Basic cHJpY2luZzpww6Rzc3dvcmQ=");
    }
  }

  @Test
  void reportsARefreshThatTimedOut() throws IOException {
    try (ScriptedNode node =
        new ScriptedNode(createBulkResponse(SAVED + ",\"refresh_timed_out\":true"))) {
      assertThat(CedarlineClient.create(List.of(node.getUrl())).write(WRITE, Refresh.WAIT_FOR))
          .isEqualTo(new WriteResult.Saved(WRITE, "L1", 2, 7, "e7", true));
    }
  }
}
