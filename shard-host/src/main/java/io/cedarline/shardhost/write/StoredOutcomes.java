package io.cedarline.shardhost.write;

import io.cedarline.common.error.ErrorType;
import io.cedarline.shard.mutation.Fingerprint;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.shard.mutation.OutcomeQuery;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.storage.document.StoreReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Answers retries from stored outcomes. Stateless, so any thread may call it. */
public final class StoredOutcomes {
  public static final ErrorType KEY_EXPIRED =
      new ErrorType(422, "idempotency_key_expired_exception");

  /** The write may be a retry or a new edit. */
  public static final ErrorType KEY_AMBIGUOUS =
      new ErrorType(422, "idempotency_key_ambiguous_exception");

  /** A generated key is dated below the watermark. Its coordinator may generate a later one. */
  public static final ErrorType GENERATED_KEY_EXPIRED =
      new ErrorType(503, "generated_key_expired_exception");

  /** Bounds the sources that the updates of one request return from one shard. */
  public static final int MAX_RETURNED_SOURCE_BYTES = 8 << 20;

  public static final ErrorType KEY_REUSED = new ErrorType(422, "idempotency_key_reused_exception");

  public static final WriteOutcome.Failed FORGOTTEN_TASK_WRITE =
      new WriteOutcome.Failed(
          ErrorType.NON_RETRYABLE_OUTCOME_UNKNOWN,
          "the document has changed, possibly by this task, which was interrupted for"
              + " longer than its outcomes are kept");

  private StoredOutcomes() {}

  /**
   * Returns the answer to each query from {@code store}, which is at {@code state}. It is empty if
   * the key has no outcome, and a {@link #KEY_EXPIRED} refusal if one may have been forgotten. An
   * outcome of another name than the query's gives a {@link #KEY_AMBIGUOUS} refusal. The outcomes
   * of a document are deferred together if their sources exceed what is left of {@code
   * sourceAllowance}.
   */
  public static List<Optional<WriteOutcome>> findAll(
      StoreReader store, ShardState state, List<OutcomeQuery> queries, long sourceAllowance) {
    List<Optional<WriteOutcome>> outcomes = new ArrayList<>(queries.size());
    // A repeated query must not read a large source again.
    Map<OutcomeQuery, Optional<WriteOutcome>> answers = new HashMap<>();
    Map<String, Long> sourceBytesById = new LinkedHashMap<>();
    long sourceBytes = 0;
    for (OutcomeQuery query : queries) {
      long earlierBytes = sourceBytes;
      Optional<WriteOutcome> outcome =
          answers
              .computeIfAbsent(query, _ -> findOutcome(store, state, query))
              .map(stored -> limitSource(stored, earlierBytes));
      answers.put(query, outcome);
      sourceBytes += outcome.map(StoredOutcomes::getSourceLength).orElse(0);
      sourceBytesById.merge(query.documentId(), sourceBytes - earlierBytes, Long::sum);
      outcomes.add(outcome);
    }
    Set<String> deferredIds = selectDeferredIds(sourceBytesById, sourceAllowance);
    for (int i = 0; i < outcomes.size(); i++) {
      if (deferredIds.contains(queries.get(i).documentId())) {
        outcomes.set(i, outcomes.get(i).map(outcome -> deferOutcome(outcome, true)));
      }
    }
    return outcomes;
  }

  private static Set<String> selectDeferredIds(
      Map<String, Long> sourceBytesById, long sourceAllowance) {
    Set<String> deferredIds = new HashSet<>();
    SourceBudget budget = new SourceBudget(0, sourceAllowance);
    for (Map.Entry<String, Long> document : sourceBytesById.entrySet()) {
      if (!budget.canReturn(document.getValue())) {
        deferredIds.add(document.getKey());
      }
      budget = budget.addDocument(document.getValue());
    }
    return deferredIds;
  }

  static WriteOutcome deferOutcome(WriteOutcome outcome, boolean isStored) {
    return new WriteOutcome.Deferred(
        getSourceLength(outcome), isStored ? removeSource(outcome) : null);
  }

  private static Optional<WriteOutcome> findOutcome(
      StoreReader store, ShardState state, OutcomeQuery query) {
    TableKey key =
        TableKey.ofDocument(state.shardId().indexUuid(), query.documentId())
            .toOutcomeKey(query.key());
    if (key.readValue(store) instanceof StoredValue.Outcome stored
        && !state.retention().isForgotten(key, stored)) {
      Fingerprint fingerprint = stored.fingerprint();
      boolean hasOtherName =
          fingerprint.hasName()
              && query.fingerprint().hasName()
              && !fingerprint.matchesName(query.fingerprint());
      return Optional.of(
          hasOtherName
              ? refuseAmbiguousKey(query)
              : answerRetry(query, fingerprint, stored.outcome()));
    }
    return state.retention().isBelowWatermark(query.key())
        ? Optional.of(refuseExpiredKey(query.key()))
        : Optional.empty();
  }

  /** Returns {@code outcome} if {@code retry} repeats the request with {@code fingerprint}. */
  static WriteOutcome answerRetry(
      OutcomeQuery retry, Fingerprint fingerprint, WriteOutcome outcome) {
    if (!retry.key().generated() && !retry.fingerprint().matchesRequest(fingerprint)) {
      return new WriteOutcome.Failed(
          KEY_REUSED,
          "[%s]: idempotency key [%s] was already used for a different request"
              .formatted(retry.documentId(), retry.key().text()));
    }
    return retry.fingerprint().differsInBulk(fingerprint)
        ? new WriteOutcome.Repeated(outcome)
        : outcome;
  }

  private static WriteOutcome refuseAmbiguousKey(OutcomeQuery query) {
    return new WriteOutcome.Refused(
        KEY_AMBIGUOUS,
        "[%s]: idempotency key [%s] reached a former write index of this alias under another name. Send a retry to the name of its first attempt, and a new write with a new key"
            .formatted(query.documentId(), query.key().text()));
  }

  static WriteOutcome.Refused refuseExpiredKey(IdempotencyKey key) {
    return new WriteOutcome.Refused(
        KEY_EXPIRED,
        "idempotency key [%s] is older than [index.idempotency.retention]".formatted(key.text()));
  }

  static WriteOutcome.Refused refuseExcessSources() {
    return new WriteOutcome.Refused(
        ErrorType.CONTENT_TOO_LONG,
        "the [_source] of earlier updates in this request exceeds %d bytes on one shard"
            .formatted(MAX_RETURNED_SOURCE_BYTES));
  }

  /**
   * Omits the source of {@code stored} if the {@code returnedSourceBytes} of earlier items exceed
   * the limit.
   */
  static WriteOutcome limitSource(WriteOutcome stored, long returnedSourceBytes) {
    return returnedSourceBytes <= MAX_RETURNED_SOURCE_BYTES ? stored : removeSource(stored);
  }

  private static WriteOutcome removeSource(WriteOutcome stored) {
    return switch (stored) {
      case WriteOutcome.Saved saved ->
          new WriteOutcome.Saved(
              saved.type(), saved.eventId(), saved.version(), null, saved.replicaCounts());
      case WriteOutcome.Noop noop -> new WriteOutcome.Noop(noop.sequence(), noop.version(), null);
      case WriteOutcome.Repeated repeated ->
          new WriteOutcome.Repeated(removeSource(repeated.earlierOutcome()));
      default -> stored;
    };
  }

  public static int getSourceLength(WriteOutcome outcome) {
    byte[] source =
        switch (outcome instanceof WriteOutcome.Repeated repeated
            ? repeated.earlierOutcome()
            : outcome) {
          case WriteOutcome.Saved saved -> saved.source();
          case WriteOutcome.Noop noop -> noop.source();
          default -> null;
        };
    return source == null ? 0 : source.length;
  }
}
