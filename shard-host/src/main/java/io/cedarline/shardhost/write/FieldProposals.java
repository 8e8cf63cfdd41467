package io.cedarline.shardhost.write;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered requests for which the mappings may have gained fields. The event loop owns an
 * instance.
 */
final class FieldProposals {
  private final Set<ClientRequest> openRequests = new HashSet<>();

  /** Incomplete while a caller of {@link #awaitAnswers} waits. */
  private CompletableFuture<Void> answered = CompletableFuture.completedFuture(null);

  /**
   * Returns whether {@code request} may propose fields. While a caller waits, only a request that
   * has already proposed some may, so that the wait ends.
   */
  boolean admits(ClientRequest request) {
    return answered.isDone() || openRequests.contains(request);
  }

  void addRequest(ClientRequest request) {
    openRequests.add(request);
  }

  /** Returns whether the answer of {@code request} has ended a wait. */
  boolean removeAnswered(ClientRequest request) {
    openRequests.remove(request);
    return openRequests.isEmpty() && answered.complete(null);
  }

  /** Completes at a moment without open requests. */
  CompletableFuture<Void> awaitAnswers() {
    if (answered.isDone() && !openRequests.isEmpty()) {
      answered = new CompletableFuture<>();
    }
    return answered;
  }

  void stop(RuntimeException cause) {
    answered.completeExceptionally(cause);
  }
}
