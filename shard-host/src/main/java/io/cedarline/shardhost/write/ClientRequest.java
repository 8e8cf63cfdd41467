package io.cedarline.shardhost.write;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Futures;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.TableKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator request to a shard, grouped by document. A large request is logged in several
 * entries, each of which holds whole documents. It is built on any thread, and then owned by the
 * event loop.
 */
public final class ClientRequest {
  record DocumentItems(TableKey key, List<Integer> itemIndexes, List<ClientMutation> mutations) {}

  private final List<DocumentItems> documents;
  private final WriteOutcome[] outcomes;
  private final long byteCount;
  private final CompletableFuture<List<WriteOutcome>> result = new CompletableFuture<>();
  private final AnalysisChecks analysisChecks = new AnalysisChecks();
  private long submittedNanos;
  private long lastAnalysisNanos;
  private int loggedDocumentCount;
  private boolean isEntryOvertaken;
  private SourceBudget sourceBudget;
  private int evaluatedDocumentCount;
  private WriteOutcome.@Nullable Refused newFieldRefusal;

  public ClientRequest(ShardId shardId, List<ClientMutation> mutations, long sourceAllowance) {
    sourceBudget = new SourceBudget(0, sourceAllowance);
    Map<TableKey, DocumentItems> byKey = new LinkedHashMap<>();
    for (int i = 0; i < mutations.size(); i++) {
      TableKey key = TableKey.ofDocument(shardId.indexUuid(), mutations.get(i).documentId());
      if (!shardId.range().contains(key.key().hash())) {
        throw new IllegalArgumentException("key " + key.key() + " is outside shard " + shardId);
      }
      DocumentItems items =
          byKey.computeIfAbsent(
              key, _ -> new DocumentItems(key, new ArrayList<>(1), new ArrayList<>(1)));
      items.itemIndexes.add(i);
      items.mutations.add(mutations.get(i));
    }
    documents = List.copyOf(byKey.values());
    outcomes = new WriteOutcome[mutations.size()];
    byteCount = mutations.stream().mapToLong(ClientMutation::estimateByteCount).sum();
  }

  public CompletableFuture<List<WriteOutcome>> getResult() {
    return result;
  }

  public long getByteCount() {
    return byteCount;
  }

  /**
   * Evaluates the next documents that are not logged yet, until an entry is full or {@code chunk}
   * ends.
   */
  ClientEntryBuilder evaluateNextEntry(LeaderLog log, Prefetcher.ReadyChunk chunk, long nowMillis) {
    ClientEntryBuilder builder =
        new ClientEntryBuilder(
            log, chunk.result(), nowMillis, newFieldRefusal, sourceBudget, analysisChecks);
    evaluatedDocumentCount = loggedDocumentCount;
    while (evaluatedDocumentCount < chunk.endIndex() && !builder.isFull()) {
      DocumentItems items = documents.get(evaluatedDocumentCount++);
      List<WriteOutcome> itemOutcomes = builder.addDocument(items.key, items.mutations);
      for (int i = 0; i < itemOutcomes.size(); i++) {
        outcomes[items.itemIndexes.get(i)] = itemOutcomes.get(i);
      }
    }
    return builder;
  }

  /** Records that the last evaluated entry was appended, and answers once the final one applies. */
  void markLogged(ClientEntryBuilder entry, CompletableFuture<Long> applied) {
    sourceBudget = entry.getSourceBudget();
    loggedDocumentCount = evaluatedDocumentCount;
    analysisChecks.discardResults();
    isEntryOvertaken = false;
    if (isFullyLogged()) {
      answerAfter(applied);
    }
  }

  /** Refuses the documents that are not logged yet, and answers once the others are applied. */
  void refuseUnlogged(WriteOutcome.Refused refusal, CompletableFuture<Long> applied) {
    for (DocumentItems items : getUnloggedDocuments()) {
      items.itemIndexes.forEach(index -> outcomes[index] = refusal);
    }
    answerAfter(applied);
  }

  private void answerAfter(CompletableFuture<Long> applied) {
    Futures.forward(applied.thenApply(_ -> List.of(outcomes)), result);
  }

  void markSubmitted(long nowNanos) {
    submittedNanos = nowNanos;
  }

  void recordAnalysis(long durationNanos) {
    lastAnalysisNanos = durationNanos;
  }

  /** Returns whether one more analysis like the last would end beyond {@code maxAge}. */
  boolean lacksTimeForAnalysis(long nowNanos, Duration maxAge) {
    return lastAnalysisNanos > 0
        && nowNanos - submittedNanos + lastAnalysisNanos >= maxAge.toNanos();
  }

  List<DocumentItems> getDocuments() {
    return documents;
  }

  List<DocumentItems> getUnloggedDocuments() {
    return documents.subList(loggedDocumentCount, documents.size());
  }

  int getLoggedDocumentCount() {
    return loggedDocumentCount;
  }

  AnalysisChecks getAnalysisChecks() {
    return analysisChecks;
  }

  /** Returns whether later requests may overtake the next entry, which they may once. */
  boolean tryMarkOvertaken() {
    boolean isFirst = !isEntryOvertaken;
    isEntryOvertaken = true;
    return isFirst;
  }

  boolean isSingleEdit() {
    return outcomes.length == 1;
  }

  boolean isFullyLogged() {
    return loggedDocumentCount == documents.size();
  }

  boolean isPartlyLogged() {
    return loggedDocumentCount > 0;
  }

  void refuseNewFields(WriteOutcome.Refused refusal) {
    newFieldRefusal = refusal;
  }
}
