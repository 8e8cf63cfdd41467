package io.cedarline.shardhost.housekeeping;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clock for times that are stored, and would outlast a wrong wall clock. It follows the node's
 * wall clock, unless a majority of the nodes agrees on another time. A step of the wall clock
 * counts only once they were asked.
 *
 * <p>Clocks are compared by their origin: their epoch milliseconds at this node's monotonic time 0.
 * Thread-safe; {@code this} guards changes.
 */
public final class ClusterClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** Smaller steps and differences are not corrected. */
  static final long TOLERANCE_MILLIS = 10_000;

  private static final int REQUESTS_PER_CHECK = 4;
  private static final int MAX_CHECKS_PER_RETRY = 10;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** A drift moves the monotonic clock too, so only another comparison shows it. */
  private static final Duration COMPARISON_INTERVAL = Duration.ofMinutes(1);

  /** {@code correctedOrigin} is null while the wall clock counts. */
  private record Origins(long wallOrigin, @Nullable Long correctedOrigin) {
    long getEffectiveOrigin() {
      return correctedOrigin == null ? wallOrigin : correctedOrigin;
    }
  }

  private final NodeRuntime runtime;
  private final Transport transport;
  private final boolean hasVote;
  private final Supplier<List<NodeId>> clusterNodes;
  private volatile Origins origins;
  private volatile CompletableFuture<Void> stepComparison = CompletableFuture.completedFuture(null);
  private volatile OptionalLong maxUndisputedOrigin = OptionalLong.empty();
  private volatile OptionalLong lastAgreedOrigin = OptionalLong.empty();
  private volatile long majorityOrigin = Long.MIN_VALUE;
  private volatile boolean hasEverAgreed;
  private volatile boolean hasSteppedForward;
  private @Nullable Comparison comparison;
  private boolean isConfirmed;
  private boolean isOverruled;

  // The monotonic time and the wall clock's origin at the start of the last comparison.
  private long comparedMillis;
  private long comparedOrigin;

  /** The monotonic time from which a check repeats a comparison that did not confirm the clock. */
  private long retryMillis = Long.MIN_VALUE;

  /** {@code clusterNodes} yields the nodes whose clocks count, the live ones first. */
  public ClusterClock(
      NodeRuntime runtime,
      Transport transport,
      Supplier<List<NodeId>> clusterNodes,
      boolean hasVote) {
    this.hasVote = hasVote;
    this.runtime = runtime;
    this.transport = transport;
    this.clusterNodes = clusterNodes;
    origins = new Origins(readWallOrigin(), null);
  }

  List<NodeId> listNodes() {
    return clusterNodes.get();
  }

  /**
   * Returns the lowest origin of a peer in the last comparison that any answered, or {@link
   * Long#MAX_VALUE} if a majority agreed in it. Empty until a peer has answered.
   */
  OptionalLong findMaxUndisputedOrigin() {
    return maxUndisputedOrigin;
  }

  /** Returns whether a majority has agreed in any comparison of this process. */
  boolean hasEverAgreed() {
    return hasEverAgreed;
  }

  /**
   * Returns the highest origin that a majority of the clocks has reached since the last agreement,
   * or {@link Long#MIN_VALUE} while none is known. Only a majority of fast clocks makes it too
   * high.
   */
  long getMajorityOrigin() {
    return majorityOrigin;
  }

  /** Takes over the agreed origin of a running peer, unless this process has seen an agreement. */
  synchronized void inheritAgreedOrigin(long origin) {
    if (!hasEverAgreed) {
      lastAgreedOrigin = OptionalLong.of(origin);
      majorityOrigin = Math.max(majorityOrigin, origin);
    }
  }

  /** Returns whether {@code origin} continues the last time on which a majority agreed. */
  boolean isAgreed(long origin) {
    return lastAgreedOrigin.stream().anyMatch(agreed -> isWithinTolerance(agreed, origin));
  }

  /**
   * Compares the clocks, and completes with the time. Fails with a 503 if no majority has agreed on
   * it, or if a peer disputes it and the peers that did not answer could decide.
   */
  public CompletableFuture<Long> readAgreedMillis() {
    // A comparison in progress may have read a clock before its correction.
    return awaitComparison()
        .thenCompose(_ -> joinComparison())
        .thenApply(
            isConclusive -> {
              long epochMillis = getEpochMillis();
              if (listPeers().isEmpty()
                  || (isConclusive && isAgreed(epochMillis - getMonotonicMillis()))) {
                return epochMillis;
              }
              throw new CedarlineException(
                  ErrorType.NO_QUORUM,
                  "no majority of the nodes agrees on the time, so [now] is unknown; correct the"
                      + " clocks, start the stopped nodes, or use an absolute date");
            });
  }

  /** Starts a comparison unless one is in progress, and returns whether it was conclusive. */
  private CompletableFuture<Boolean> joinComparison() {
    Comparison started;
    Comparison current;
    synchronized (this) {
      started = prepareComparison(true);
      current = comparison;
    }
    if (started != null) {
      started.sendRequests();
    }
    return current == null
        ? CompletableFuture.completedFuture(true)
        : current.completion.thenApply(_ -> current.isConclusive);
  }

  private synchronized CompletableFuture<Void> awaitComparison() {
    return comparison == null ? CompletableFuture.completedFuture(null) : comparison.completion;
  }

  /** Returns whether this process has seen a forward step of its wall clock. */
  boolean hasSteppedForward() {
    return hasSteppedForward;
  }

  @Override
  public long getNanoTime() {
    return runtime.getClock().getNanoTime();
  }

  long getMonotonicMillis() {
    return Math.floorDiv(getNanoTime(), 1_000_000);
  }

  long getWallMillis() {
    return runtime.getClock().getEpochMillis();
  }

  private long readWallOrigin() {
    return getWallMillis() - getMonotonicMillis();
  }

  static boolean isWithinTolerance(long firstOrigin, long secondOrigin) {
    return Math.abs(firstOrigin - secondOrigin) <= TOLERANCE_MILLIS;
  }

  @Override
  public long getEpochMillis() {
    while (true) {
      long wallMillis = runtime.getClock().getEpochMillis();
      long monotonicMillis = getMonotonicMillis();
      Origins current = origins;
      if (isWithinTolerance(wallMillis - monotonicMillis, current.wallOrigin)) {
        return current.correctedOrigin == null
            ? wallMillis
            : current.correctedOrigin + monotonicMillis;
      }
      checkWallClock();
    }
  }

  /** Completes once the last step of the wall clock was accepted or overruled. */
  public CompletableFuture<Void> awaitStepComparison() {
    if (!isWithinTolerance(readWallOrigin(), origins.wallOrigin)) {
      checkWallClock();
    }
    return stepComparison;
  }

  /** Call once; it reschedules itself. */
  public void checkPeriodically(EventLoop loop) {
    checkWallClock();
    loop.schedule(CHECK_INTERVAL, () -> checkPeriodically(loop));
  }

  /** Starts a comparison if one is due, as it is once this node has its first peers. */
  public void checkWallClock() {
    Comparison started = prepareComparison(false);
    if (started != null) {
      started.sendRequests();
    }
  }

  /** Records the wall clock, and returns a new comparison if one is due. */
  private synchronized @Nullable Comparison prepareComparison(boolean isForced) {
    Origins former = origins;
    long wallOrigin = readWallOrigin();
    boolean hasStepped = !isWithinTolerance(wallOrigin, former.wallOrigin);
    isConfirmed &=
        !hasStepped
            && isWithinTolerance(wallOrigin, comparedOrigin)
            && getMonotonicMillis() - comparedMillis < COMPARISON_INTERVAL.toMillis();
    if (hasStepped && wallOrigin > former.wallOrigin) {
      hasSteppedForward = true;
    }
    boolean isDue = isForced || (!isConfirmed && getMonotonicMillis() >= retryMillis);
    if (!hasStepped && (!isDue || comparison != null)) {
      origins = new Origins(wallOrigin, former.correctedOrigin);
      return null;
    }
    comparedMillis = getMonotonicMillis();
    comparedOrigin = wallOrigin;
    List<NodeId> peers = listPeers();
    retryMillis =
        comparedMillis + computeRetryInterval(peers.size()).minus(CHECK_INTERVAL).toMillis();
    comparison = peers.isEmpty() ? null : new Comparison(peers);
    if (comparison != null && hasStepped) {
      stepComparison = comparison.completion;
    }
    Long correctedOrigin =
        hasStepped ? Long.valueOf(former.getEffectiveOrigin()) : former.correctedOrigin;
    origins = new Origins(wallOrigin, comparison == null ? null : correctedOrigin);
    return comparison;
  }

  List<NodeId> listPeers() {
    return listNodes().stream().filter(node -> !node.equals(transport.getLocalNode())).toList();
  }

  /** Returns whether this node's clock counts, which that of a search-only node does not. */
  boolean hasVote() {
    return hasVote;
  }

  /** Counts this node and its peers, or returns 0 while the cluster's nodes are unknown. */
  int countClocks() {
    return listNodes().isEmpty() ? 0 : listPeers().size() + 1;
  }

  /** Returns the delay between requests to all peers, which limits the rate in a large cluster. */
  static Duration computeRetryInterval(int peerCount) {
    return CHECK_INTERVAL.multipliedBy(
        Math.clamp(Math.ceilDiv(peerCount, REQUESTS_PER_CHECK), 1, MAX_CHECKS_PER_RETRY));
  }

  static boolean isMajority(long voteCount, int voterCount) {
    return 2 * voteCount > voterCount;
  }

  /** One reading of the peers' clocks. A later step of the wall clock supersedes it. */
  private final class Comparison {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final long startMillis = getMonotonicMillis();
    private final List<Long> peerOrigins = new ArrayList<>();
    private final List<NodeId> peers;
    private final boolean hasLocalVote = hasVote();
    private final int voterCount;
    private int answerCount;

    /** False if it was superseded, or left a dispute that the missing answers could decide. */
    private volatile boolean isConclusive;

    Comparison(List<NodeId> peers) {
      this.peers = peers;
      voterCount = peers.size() + (hasLocalVote ? 1 : 0);
    }

    void sendRequests() {
      for (NodeId peer : peers) {
        transport
            .request(peer, MajorityClock.READ_CLOCK, Empty.INSTANCE, MajorityClock.TIMEOUT)
            .whenComplete(
                (epochMillis, _) -> {
                  if (addAnswer(epochMillis)) {
                    completion.complete(null);
                  }
                });
      }
    }

    /**
     * Returns whether this comparison has ended. {@code epochMillis} is null for a failed request.
     */
    private boolean addAnswer(@Nullable Long epochMillis) {
      synchronized (ClusterClock.this) {
        if (comparison != this) {
          return true;
        }
        long nowMillis = getMonotonicMillis();
        // An answer that a pause of this node has delayed would look like a slow clock.
        if (epochMillis != null && nowMillis - startMillis <= MajorityClock.TIMEOUT.toMillis()) {
          peerOrigins.add(epochMillis - nowMillis);
        }
        boolean isLast = ++answerCount == peers.size();
        Long agreedOrigin = streamOrigins().filter(this::hasMajority).findFirst().orElse(null);
        if (agreedOrigin == null && !isLast) {
          return false;
        }
        isConfirmed = hasMajority(origins.wallOrigin);
        selectOrigin(agreedOrigin == null ? breakTie() : agreedOrigin);
        isConclusive =
            agreedOrigin != null
                || peerOrigins.size() == peers.size()
                || peerOrigins.stream()
                    .allMatch(other -> isWithinTolerance(origins.getEffectiveOrigin(), other));
        long reachedOrigin = computeReachedOrigin();
        majorityOrigin =
            agreedOrigin == null ? Math.max(majorityOrigin, reachedOrigin) : reachedOrigin;
        if (agreedOrigin != null) {
          lastAgreedOrigin = OptionalLong.of(origins.getEffectiveOrigin());
          hasEverAgreed = true;
        }
        if (!peerOrigins.isEmpty()) {
          maxUndisputedOrigin =
              OptionalLong.of(agreedOrigin == null ? Collections.min(peerOrigins) : Long.MAX_VALUE);
        }
        comparison = null;
        return true;
      }
    }

    private Stream<Long> streamOrigins() {
      return Stream.concat(Stream.of(origins.wallOrigin), peerOrigins.stream());
    }

    private Stream<Long> streamVotes() {
      return hasLocalVote ? streamOrigins() : peerOrigins.stream();
    }

    private boolean hasMajority(long origin) {
      return isMajority(countVotes(origin), voterCount);
    }

    private long countVotes(long origin) {
      return streamVotes().filter(other -> isWithinTolerance(origin, other)).count();
    }

    /** Returns {@link Long#MIN_VALUE} if only a minority has answered. */
    private long computeReachedOrigin() {
      return streamVotes()
          .sorted(Comparator.reverseOrder())
          .skip(voterCount / 2)
          .findFirst()
          .orElse(Long.MIN_VALUE);
    }

    /**
     * Returns the wall clock's origin if it continues an inherited agreement. Otherwise, returns an
     * origin that several clocks and half of all share, because no other can have a majority.
     */
    private Optional<Long> findInitialOrigin() {
      return isAgreed(origins.wallOrigin)
          ? Optional.of(origins.wallOrigin)
          : streamOrigins()
              .filter(origin -> countVotes(origin) >= Math.max(2, Math.ceilDiv(voterCount, 2)))
              .findFirst();
    }

    /**
     * The time from before a step stays in effect for as long as some peer has it. An agreed
     * correction also stays while only a minority answers.
     */
    private long breakTie() {
      Optional<Long> initialOrigin = hasEverAgreed ? Optional.empty() : findInitialOrigin();
      if (initialOrigin.isPresent()) {
        return initialOrigin.get();
      }
      long origin = origins.getEffectiveOrigin();
      return (isOverruled && !isMajority(streamVotes().count(), voterCount))
              || peerOrigins.stream().anyMatch(other -> isWithinTolerance(origin, other))
          ? origin
          : origins.wallOrigin;
    }
  }

  private void selectOrigin(long origin) {
    long wallOrigin = origins.wallOrigin;
    boolean overrulesWallClock = !isWithinTolerance(origin, wallOrigin);
    if (overrulesWallClock && !isOverruled) {
      LOG.warn(
          "this node's clock differs from the other nodes' by {} ms; stored times follow theirs",
          wallOrigin - origin);
    }
    isOverruled = overrulesWallClock;
    origins = new Origins(wallOrigin, overrulesWallClock ? origin : null);
  }
}
