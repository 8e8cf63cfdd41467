package io.cedarline.metadata.routing;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Backoff;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.SerialExecutor;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One request to one group's leader, with all its attempts. An unanswered attempt stays open while
 * the request is also sent to a newly found leader, so a frozen leader costs only the election. The
 * state is confined to {@code serial}, which runs each step on the thread that triggers it.
 */
final class LeaderCall<Q, R> {
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(200);
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(5);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(160);

  /** Stale hints can form a cycle, so after this many only a probe identifies the leader. */
  private static final int MAX_REDIRECT_COUNT = 2;

  private final LeaderDirectory directory;
  private final LeaderTracker tracker;
  private final Rpc<Envelope<Q>, Reply<R>> rpc;
  private final Envelope<Q> envelope;
  private final Duration expectedWait;
  private final Deadline deadline;
  private final Executor serial = new SerialExecutor(Runnable::run);
  private final Runnable wakeUp = this::requestAdvance;
  private final CompletableFuture<CallResult<R>> result = new CompletableFuture<>();
  private final List<NodeId> openAttempts = new ArrayList<>(1);

  private boolean uncertain;
  private boolean waitsForTracker;
  private EventLoop.@Nullable Timer timer;
  private Duration attemptTimeout = FIRST_ATTEMPT_TIMEOUT;
  private final Backoff backoff = new Backoff(FIRST_BACKOFF, MAX_BACKOFF);
  private int redirectCount;

  /** The call fails once a later round of probes finds no majority. */
  private long lastToleratedRound = Long.MAX_VALUE;

  /** Whether the client can resolve an unknown outcome by repeating its request. */
  private boolean isRepeatable;

  private String lastProblem = "no leader is known";

  LeaderCall(
      LeaderDirectory directory,
      LeaderTracker tracker,
      ShardRpc<Q, R> rpc,
      Q request,
      Deadline deadline,
      boolean uncertain) {
    this.directory = directory;
    this.tracker = tracker;
    this.rpc = Envelope.toTransportRpc(rpc);
    this.envelope = new Envelope<>(tracker.getShardId(), request);
    this.expectedWait = rpc.expectedWait();
    this.deadline = deadline;
    this.uncertain = uncertain;
  }

  CompletableFuture<CallResult<R>> start() {
    requestAdvance();
    return result;
  }

  CompletableFuture<CallResult<R>> startIfAvailable(boolean isRepeatable) {
    this.isRepeatable = isRepeatable;
    tracker.forgetLeaderIf(directory::isUnreachable);
    lastToleratedRound = tracker.getRound();
    return start();
  }

  private void requestAdvance() {
    serial.execute(this::advance);
  }

  private void advance() {
    stopWaiting();
    if (result.isDone()) {
      return;
    }
    ShardId shardId = tracker.getShardId();
    NodeId leader = tracker.getLeader();
    if (deadline.hasPassed()) {
      fail(createTimeoutError());
    } else if (tracker.isSplit()) {
      result.complete(new CallResult.Split<>(isUncertain()));
    } else if (!directory.isRouted(shardId)) {
      finishUnrouted(shardId);
    } else if (tracker.lacksMajoritySince(lastToleratedRound) && (isRepeatable || !isUncertain())) {
      fail(createNoMajorityError());
    } else if (leader != null && !openAttempts.contains(leader)) {
      send(leader);
    } else {
      waitsForTracker = true;
      advanceAfter(deadline.getRemaining());
      tracker.awaitChange(leader, wakeUp);
    }
  }

  private void finishUnrouted(ShardId shardId) {
    if (directory.getNodes(shardId).isEmpty()) {
      fail(LeaderDirectory.createUnknownIndexError(shardId.indexUuid()));
    } else {
      result.complete(new CallResult.Split<>(isUncertain()));
    }
  }

  private void send(NodeId target) {
    openAttempts.add(target);
    advanceAfter(SUSPICION_DELAY.plus(expectedWait));
    directory
        .getTransport()
        .request(target, rpc, envelope, deadline.limit(attemptTimeout.plus(expectedWait)))
        .whenComplete(
            (reply, failure) -> serial.execute(() -> finishAttempt(target, reply, failure)));
  }

  private void finishAttempt(NodeId target, Reply<R> reply, @Nullable Throwable failure) {
    openAttempts.remove(target);
    stopWaiting();
    if (result.isDone()) {
      return;
    }
    if (failure != null) {
      handleFailure(target, Futures.unwrap(failure));
      return;
    }
    directory.recordAnswer(target);
    switch (reply) {
      case Reply.Success<R>(R value) ->
          result.complete(new CallResult.Completed<>(value, isUncertain()));
      case Reply.Split<R> _ -> {
        tracker.markSplit();
        advance();
      }
      case Reply.Redirect<R> redirect -> {
        lastProblem = "node [" + target + "] is not the leader";
        redirectCount++;
        tracker.replaceLeader(
            target, redirectCount <= MAX_REDIRECT_COUNT ? redirect.leaderHint() : null);
        advance();
      }
      case Reply.Retry<R> retry -> {
        uncertain |= retry.possiblyApplied();
        retryLater(retry.reason());
      }
    }
  }

  private void handleFailure(NodeId target, Throwable failure) {
    if (failure instanceof TransportException unanswered) {
      if (unanswered.isPossiblyDelivered()) {
        uncertain = true;
        attemptTimeout = deadline.limit(attemptTimeout.multipliedBy(2));
      }
      lastProblem = "node [" + target + "] did not answer: " + unanswered.getMessage();
      tracker.replaceLeader(target, null);
      advance();
      return;
    }
    CedarlineException error = Failures.toCedarlineException(failure);
    int status = error.getType().status();
    if (isUncertain() && (status == 429 || status == 503)) {
      // This refusal says nothing about the earlier attempt; only a later answer can.
      retryLater(error.getReason());
    } else {
      uncertain |= status == 500;
      fail(error);
    }
  }

  private void retryLater(String reason) {
    lastProblem = reason;
    advanceAfter(backoff.takeDelay());
  }

  private void advanceAfter(Duration delay) {
    timer = directory.getTimers().schedule(deadline.limit(delay), wakeUp);
  }

  private void stopWaiting() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (waitsForTracker) {
      tracker.removeWaiter(wakeUp);
      waitsForTracker = false;
    }
  }

  private boolean isUncertain() {
    return uncertain || !openAttempts.isEmpty();
  }

  private void fail(CedarlineException error) {
    result.complete(new CallResult.Failed<>(error, isUncertain()));
  }

  private CedarlineException createNoMajorityError() {
    ShardId shardId = tracker.getShardId();
    String problem =
        "%s has no majority, because nodes %s do not answer"
            .formatted(
                directory.describeGroup(shardId),
                directory.getNodes(shardId).stream().filter(directory::isUnreachable).toList());
    return isUncertain()
        ? new CedarlineException(
            ErrorType.OUTCOME_UNKNOWN, "the request may still take effect: " + problem)
        : new CedarlineException(ErrorType.NO_QUORUM, problem);
  }

  private CedarlineException createTimeoutError() {
    String group = directory.describeGroup(tracker.getShardId());
    String problem = openAttempts.isEmpty() ? lastProblem : "no answer from nodes " + openAttempts;
    return isUncertain()
        ? new CedarlineException(
            ErrorType.OUTCOME_UNKNOWN,
            "the request to " + group + " timed out, and may still take effect: " + problem)
        : new CedarlineException(
            ErrorType.NO_QUORUM,
            "no leader of " + group + " accepted the request before its timeout: " + problem);
  }
}
