package io.cedarline.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.WriteResult.ErrorDetails;
import io.cedarline.client.http.RetryPolicy;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the result of one write from the answers to its attempts. One thread owns it. */
final class PendingWrite {
  /** These say that an earlier call or process may have saved the write, or has. */
  private static final Set<String> EARLIER_USE_ERROR_TYPES =
      Set.of(
          "idempotency_key_expired_exception",
          "idempotency_key_ambiguous_exception",
          "idempotency_key_shared_exception");

  /**
   * A shard reports these after it has looked up the key, so they hold for every attempt. Other
   * errors, such as {@code illegal_argument_exception}, can precede the lookup.
   */
  private static final Set<String> CONCLUSIVE_ERROR_TYPES =
      Set.of(
          "mapper_parsing_exception",
          "strict_dynamic_mapping_exception",
          "version_conflict_engine_exception",
          "document_missing_exception",
          "idempotency_key_reused_exception");

  /** Any other status concerns the index or the credential, and says nothing about the write. */
  private static final Set<Integer> INVALID_WRITE_STATUSES = Set.of(400, 413, 422);

  private final Write write;
  private boolean maybeApplied;
  private boolean retryable = true;
  private @Nullable WriteResult result;

  PendingWrite(Write write) {
    this.write = write;
  }

  Write getWrite() {
    return write;
  }

  boolean isRetryable() {
    return retryable;
  }

  WriteResult getResult() {
    return Objects.requireNonNull(result, "no attempt was recorded");
  }

  /** Records this write's item of a bulk response. */
  void recordItem(JsonNode item) {
    JsonNode error = item.path("error");
    if (error.isMissingNode()) {
      result = parseSuccess(item);
      retryable = false;
      return;
    }
    int status = item.path("status").asInt();
    String type = error.path("type").asText();
    ErrorDetails details = new ErrorDetails(status, type, describeError(error));
    recordFailure(
        details,
        RetryPolicy.isRetryable(status),
        mayCommit(details) || EARLIER_USE_ERROR_TYPES.contains(type));
    boolean isInvalid =
        INVALID_WRITE_STATUSES.contains(status) && !item.path("key_unchecked").asBoolean();
    if (!retryable && ((!maybeApplied && isInvalid) || CONCLUSIVE_ERROR_TYPES.contains(type))) {
      result = new WriteResult.Rejected(write, details);
    }
  }

  /** Records a failure that says nothing about earlier attempts. */
  void recordFailure(ErrorDetails error, boolean canRetry, boolean attemptMayCommit) {
    maybeApplied |= attemptMayCommit;
    retryable = canRetry;
    result =
        maybeApplied
            ? new WriteResult.Unknown(write, error)
            : new WriteResult.NotApplied(write, error);
  }

  /** A 503 without the cluster's error type may come from a proxy that forwarded the request. */
  static boolean mayCommit(ErrorDetails error) {
    return error.status() >= 500 && !"no_quorum_exception".equals(error.type());
  }

  private WriteResult parseSuccess(JsonNode item) {
    if (!item.has("_event_id")) {
      return new WriteResult.Unchanged(write);
    }
    return new WriteResult.Saved(
        write,
        item.path("_id").asText(),
        item.path("_version").asLong(),
        item.path("_seq_no").asLong(),
        item.path("_event_id").asText(),
        item.path("refresh_timed_out").asBoolean());
  }

  private static String describeError(JsonNode error) {
    String reason = error.path("reason").asText();
    return error.has("caused_by") ? reason + ": " + describeError(error.path("caused_by")) : reason;
  }
}
