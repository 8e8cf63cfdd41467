package io.cedarline.shardhost.housekeeping;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes the nodes' {@link ConfirmedClock}s agree, once all support feature level 4. A node that
 * starts adopts a jump that it has missed. A node accepts a jump if most of its peers have that
 * time without one, as after the suspension of its machine or a confirmation that it has missed.
 * Search nodes have no vote, and report only a jump from a time that this process saw agreed.
 * Thread-safe.
 */
public final class ClockJumpExchange {
  /**
   * A node's confirmed time.
   *
   * @param isInformed whether the node has asked its peers for missed jumps, and a majority has
   *     reached {@code confirmedMillis}
   * @param isAgreed whether {@code confirmedMillis} continues the last time of a majority
   */
  record Report(long confirmedMillis, boolean hasJump, boolean isInformed, boolean isAgreed) {}

  private record Answer(NodeId node, Report report, long confirmedOrigin) {}

  private static final Rpc<Empty, Report> READ_JUMP =
      new Rpc<>("shard.read_clock_jump", Lane.CONTROL, Empty.CODEC, Codec.ofJson(Report.class));

  private static final Rpc<Empty, Empty> CONFIRM_CLOCK =
      new Rpc<>("shard.confirm_clock", Lane.CONTROL, Empty.CODEC, Empty.CODEC);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  /** How long nodes that start together wait for a further peer, which may know of a jump. */
  private static final Duration STARTUP_WAIT = Duration.ofSeconds(5);

  /** Covers {@link #STARTUP_WAIT} and the requests that follow it. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(15);

  private final BooleanSupplier isSupported;
  private final Supplier<List<NodeId>> searchNodes;
  private final Transport transport;
  private final ClusterClock clock;
  private final ConfirmedClock confirmedClock;
  private final long startMillis;

  /** The clock's count of accepted advances when the peers were last asked for jumps, or -1. */
  private volatile int informedAdvanceCount = -1;

  /** {@code isSupported} tells whether every node has the handlers of this exchange. */
  public ClockJumpExchange(
      Transport transport,
      ClusterClock clock,
      ConfirmedClock confirmedClock,
      Supplier<List<NodeId>> searchNodes,
      BooleanSupplier isSupported) {
    this.searchNodes = searchNodes;
    this.isSupported = isSupported;
    this.transport = transport;
    this.clock = clock;
    this.confirmedClock = confirmedClock;
    startMillis = clock.getMonotonicMillis();
    transport.register(READ_JUMP, (_, _) -> completedFuture(createReport()));
    transport.register(CONFIRM_CLOCK, (_, _) -> confirmLocalClock());
  }

  /**
   * Read {@code advanceCount} before the clock, and call this after, so that both concern one time.
   */
  private boolean isInformedAt(int advanceCount) {
    return advanceCount == confirmedClock.getAcceptedAdvanceCount();
  }

  /**
   * Returns the highest origin by which this node may expire documents, or empty while no majority
   * has one. Call it before reading the clock, which counts an advance of this limit.
   */
  private OptionalLong findMaxOrigin() {
    if (clock.listPeers().isEmpty()) {
      return OptionalLong.of(Long.MAX_VALUE);
    }
    long majorityOrigin = clock.getMajorityOrigin();
    return majorityOrigin == Long.MIN_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(majorityOrigin + ClusterClock.TOLERANCE_MILLIS);
  }

  private Report createReport() {
    int advanceCount = informedAdvanceCount;
    long maxOrigin = findMaxOrigin().orElse(Long.MIN_VALUE);
    ConfirmedClock.Reading reading = confirmedClock.readClock();
    return new Report(
        reading.confirmedOrigin() + clock.getMonotonicMillis(),
        reading.hasJump() && (clock.hasVote() || confirmedClock.wasAgreed(reading)),
        isInformedAt(advanceCount) && reading.confirmedOrigin() <= maxOrigin,
        confirmedClock.isAgreed(reading));
  }

  /**
   * Returns the time without unconfirmed jumps, limited to the time that a majority of the nodes
   * has reached. Empty while that is unknown, or while this node may have missed a jump.
   */
  public OptionalLong findConfirmedMillis() {
    int advanceCount = informedAdvanceCount;
    OptionalLong maxOrigin = findMaxOrigin();
    long confirmedOrigin = confirmedClock.readClock().confirmedOrigin();
    return maxOrigin.isPresent() && (isInformedAt(advanceCount) || !isSupported.getAsBoolean())
        ? OptionalLong.of(
            Math.min(confirmedOrigin, maxOrigin.getAsLong()) + clock.getMonotonicMillis())
        : OptionalLong.empty();
  }

  /**
   * Returns whether expiry is stopped or late for lack of a majority, except just after a start.
   */
  public boolean isWaitingForMajority() {
    return hasRunFor(STARTUP_TIMEOUT)
        && findConfirmedMillis().orElse(Long.MIN_VALUE)
            < confirmedClock.getEpochMillis() - ClusterClock.TOLERANCE_MILLIS;
  }

  private boolean hasRunFor(Duration duration) {
    return clock.getMonotonicMillis() - startMillis >= duration.toMillis();
  }

  private List<NodeId> appendSearchNodes(List<NodeId> nodes) {
    return Stream.concat(nodes.stream(), searchNodes.get().stream()).distinct().toList();
  }

  /** Call once; it reschedules itself. */
  public void exchangePeriodically(EventLoop loop) {
    boolean isDue =
        isSupported.getAsBoolean()
            && !clock.listNodes().isEmpty()
            && (!isInformedAt(informedAdvanceCount) || confirmedClock.readClock().hasJump());
    Duration delay =
        isDue ? ClusterClock.computeRetryInterval(clock.listPeers().size()) : CHECK_INTERVAL;
    CompletableFuture<Void> exchange = isDue ? exchangeReports() : completedFuture(null);
    exchange.whenCompleteAsync(
        (_, _) -> loop.schedule(delay, () -> exchangePeriodically(loop)), loop);
  }

  private CompletableFuture<Void> exchangeReports() {
    List<NodeId> peers = clock.listPeers();
    long requestMillis = clock.getMonotonicMillis();
    int advanceCount = confirmedClock.getAcceptedAdvanceCount();
    boolean isInformed = advanceCount == informedAdvanceCount;
    List<NodeId> targets =
        (isInformed ? peers : appendSearchNodes(peers))
            .stream().filter(node -> !node.equals(transport.getLocalNode())).toList();
    return collectResults(targets, target -> requestAnswer(target, requestMillis))
        .thenCompose(
            answers -> {
              List<Answer> votes =
                  answers.stream().filter(answer -> peers.contains(answer.node)).toList();
              if (!isInformed) {
                adoptJumps(selectWitnesses(answers, votes, peers.size()));
                // A peer with an agreed time has itself asked a majority, or such a peer.
                if (inheritAgreedOrigin(votes)
                    || answers.size() == targets.size()
                    || (hasRunFor(STARTUP_WAIT)
                        && ClusterClock.isMajority(votes.size() + 1L, peers.size() + 1))) {
                  informedAdvanceCount = advanceCount;
                }
              }
              ConfirmedClock.Reading reading = confirmedClock.readClock();
              long agreeingCount =
                  votes.stream().filter(answer -> confirms(answer, reading)).count();
              return reading.hasJump() && agreeingCount > peers.size() / 2
                  ? confirmedClock.confirmReading(reading)
                  : completedFuture(null);
            });
  }

  /** An answer that a pause of this node has delayed would look like a larger jump. */
  private CompletableFuture<Optional<Answer>> requestAnswer(NodeId peer, long requestMillis) {
    return transport
        .request(peer, READ_JUMP, Empty.INSTANCE, MajorityClock.TIMEOUT)
        .thenApply(
            report -> {
              long nowMillis = clock.getMonotonicMillis();
              return Optional.of(new Answer(peer, report, report.confirmedMillis - nowMillis))
                  .filter(_ -> nowMillis - requestMillis <= MajorityClock.TIMEOUT.toMillis());
            });
  }

  /** Returns whether one of {@code votes} continues the last time of a majority. */
  private boolean inheritAgreedOrigin(List<Answer> votes) {
    OptionalLong agreedOrigin =
        votes.stream()
            .filter(answer -> answer.report.isInformed && answer.report.isAgreed)
            .mapToLong(Answer::confirmedOrigin)
            .min();
    agreedOrigin.ifPresent(clock::inheritAgreedOrigin);
    return agreedOrigin.isPresent();
  }

  private void adoptJumps(List<Answer> witnesses) {
    witnesses.stream()
        .filter(answer -> answer.report.isInformed)
        .findFirst()
        .ifPresent(answer -> confirmedClock.replaceRestoredOrigin(answer.confirmedOrigin));
    witnesses.forEach(answer -> confirmedClock.adoptJump(answer.confirmedOrigin));
  }

  /**
   * Omits the jump of a single peer if this node and half of its peers have that time without one.
   * They are the majority from which that peer then accepts the time.
   */
  private List<Answer> selectWitnesses(List<Answer> answers, List<Answer> votes, int peerCount) {
    ConfirmedClock.Reading reading = confirmedClock.readClock();
    List<Answer> witnesses =
        answers.stream().filter(answer -> showsJump(answer, reading.origin())).toList();
    long agreeingCount =
        votes.stream()
            .filter(answer -> answer.report.isAgreed && confirms(answer, reading))
            .count();
    boolean isOutvoted =
        witnesses.size() == 1
            && !reading.hasJump()
            && peerCount > 0
            && 2 * agreeingCount >= peerCount;
    return isOutvoted && witnesses.getFirst().report.hasJump ? List.of() : witnesses;
  }

  /**
   * A peer has no jump yet if this node's clock has only now made another time that of a majority.
   * Two clocks that agree with a third can differ by twice the tolerance.
   */
  private static boolean showsJump(Answer answer, long origin) {
    return answer.report.hasJump
        || (answer.report.isAgreed
            && origin - answer.confirmedOrigin > 2 * ClusterClock.TOLERANCE_MILLIS);
  }

  private static boolean confirms(Answer answer, ConfirmedClock.Reading reading) {
    return answer.report.isInformed
        && !answer.report.hasJump
        && reading.origin() - answer.confirmedOrigin <= ClusterClock.TOLERANCE_MILLIS;
  }

  private CompletableFuture<Empty> confirmLocalClock() {
    return confirmedClock.confirmReading(confirmedClock.readClock()).thenApply(_ -> Empty.INSTANCE);
  }

  /**
   * Has every reachable node accept its present time, and fails unless they are a majority. While a
   * node lacks the exchange, only this node does.
   */
  public CompletableFuture<Void> confirmClocks() {
    List<NodeId> nodes = clock.listNodes();
    if (!isSupported.getAsBoolean()) {
      return nodes.contains(transport.getLocalNode())
          ? confirmLocalClock().thenAccept(_ -> {})
          : failedFuture(
              new CedarlineException(
                  ErrorType.ILLEGAL_ARGUMENT,
                  "until every node supports feature level %d, send this request to each of the nodes %s"
                      .formatted(FeatureLevel.FOURTH, nodes)));
    }
    return collectResults(
            appendSearchNodes(nodes),
            node ->
                transport
                    .request(node, CONFIRM_CLOCK, Empty.INSTANCE, CONFIRMATION_TIMEOUT)
                    .thenApply(_ -> Optional.of(node).filter(nodes::contains)))
        .thenAccept(
            confirmedNodes -> {
              if (confirmedNodes.size() <= nodes.size() / 2) {
                throw new CedarlineException(
                    ErrorType.NO_QUORUM,
                    "only %s of the nodes %s stored the confirmation; repeat the request"
                        .formatted(confirmedNodes, nodes));
              }
            });
  }

  /** Completes once every request has ended, with the results of the successful ones. */
  private static <T> CompletableFuture<List<T>> collectResults(
      List<NodeId> nodes, Function<NodeId, CompletableFuture<Optional<T>>> request) {
    List<CompletableFuture<Optional<T>>> results =
        nodes.stream()
            .map(node -> request.apply(node).exceptionally(_ -> Optional.empty()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().flatMap(result -> result.join().stream()).toList());
  }
}
