package io.cedarline.shardhost.housekeeping;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.raft.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a wall-clock time that a majority of nodes has reached, so that one clock that is ahead
 * cannot raise it. Thread-safe.
 */
public final class MajorityClock {
  static final Rpc<Empty, Long> READ_CLOCK =
      new Rpc<>(
          "shard.read_clock",
          Lane.CONTROL,
          Empty.CODEC,
          new Codec<>(
              (epochMillis, output) -> output.writeLong(epochMillis), BinaryReader::readLong));

  static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A majority time that lags the local clock by less than this awaits no further answers. */
  private static final long TOLERATED_LAG_MILLIS = 1000;

  private static final int SINGLE_VOTER_CLOCK_COUNT = 3;

  private final NodeRuntime runtime;
  private final Transport transport;
  private final ClusterClock clusterClock;
  private final Supplier<OptionalLong> confirmedTime;

  /** {@code confirmedTime} is {@link ClockJumpExchange#findConfirmedMillis}. */
  public MajorityClock(
      NodeRuntime runtime,
      Transport transport,
      ClusterClock clusterClock,
      Supplier<OptionalLong> confirmedTime) {
    this.runtime = runtime;
    this.transport = transport;
    this.clusterClock = clusterClock;
    this.confirmedTime = confirmedTime;
    transport.register(
        READ_CLOCK,
        (_, _) -> CompletableFuture.completedFuture(runtime.getClock().getEpochMillis()));
  }

  /** Returns whether this node knows its confirmed time, which it does soon after its start. */
  boolean isReady() {
    return confirmedTime.get().isPresent();
  }

  /**
   * Samples the voters of {@code membership}, or other nodes if it has only one. The result is at
   * most the local time without its unconfirmed jumps. Fails unless {@link #isReady}.
   */
  CompletableFuture<Long> readEpochMillis(Membership membership) {
    OptionalLong confirmedMillis = confirmedTime.get();
    if (confirmedMillis.isEmpty()) {
      return CompletableFuture.failedFuture(
          new CedarlineException(
              ErrorType.NO_QUORUM, "no majority of the nodes has confirmed this node's time"));
    }
    long localMillis = Math.min(runtime.getClock().getEpochMillis(), confirmedMillis.getAsLong());
    List<NodeId> nodes = selectNodes(membership);
    if (nodes.size() == 1) {
      return CompletableFuture.completedFuture(localMillis);
    }
    Samples samples = new Samples(nodes, localMillis);
    for (NodeId node : nodes) {
      transport
          .request(node, READ_CLOCK, Empty.INSTANCE, TIMEOUT)
          .whenComplete((epochMillis, _) -> samples.addAnswer(epochMillis));
    }
    return samples.majorityMillis.thenApply(epochMillis -> Math.min(epochMillis, localMillis));
  }

  private List<NodeId> selectNodes(Membership membership) {
    List<NodeId> voters =
        membership.voters().stream().map(voter -> voter.node()).distinct().toList();
    return voters.size() > 1
        ? voters
        : Stream.concat(voters.stream(), clusterClock.listNodes().stream())
            .distinct()
            .limit(SINGLE_VOTER_CLOCK_COUNT)
            .toList();
  }

  /** The answers of one reading. Thread-safe. */
  private static final class Samples {
    private final CompletableFuture<Long> majorityMillis = new CompletableFuture<>();
    private final List<Long> descendingMillis = new ArrayList<>();
    private final List<NodeId> nodes;
    private final long localMillis;
    private int answerCount;

    Samples(List<NodeId> nodes, long localMillis) {
      this.nodes = nodes;
      this.localMillis = localMillis;
    }

    /** {@code epochMillis} is null for a failed request. */
    synchronized void addAnswer(@Nullable Long epochMillis) {
      if (epochMillis != null) {
        descendingMillis.add(epochMillis);
        descendingMillis.sort(Comparator.reverseOrder());
      }
      boolean isLast = ++answerCount == nodes.size();
      int majorityIndex = nodes.size() / 2;
      if (descendingMillis.size() > majorityIndex) {
        long millis = descendingMillis.get(majorityIndex);
        if (isLast || millis > localMillis - TOLERATED_LAG_MILLIS) {
          majorityMillis.complete(millis);
        }
      } else if (isLast) {
        majorityMillis.completeExceptionally(
            new CedarlineException(
                ErrorType.NO_QUORUM, "no majority of the nodes " + nodes + " reported its time"));
      }
    }
  }
}
