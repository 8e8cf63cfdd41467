package io.cedarline.metadata.routing;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What this node believes about one group's leader, shared by all calls to the group. While any
 * call waits, it asks the group's members who leads; the cost is independent of the number and the
 * size of the waiting requests. Thread-safe: {@code this} guards the state, and no callback runs
 * under the lock.
 */
final class LeaderTracker {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(40);

  /** All nodes probe the metadata group at once. Each member then gets 500 probes a second. */
  private static final Duration METADATA_PROBE_INTERVAL_PER_NODE = Duration.ofMillis(2);

  /** The rounds of probes, 10 s in all, that follow {@link #probeInBackground}. */
  private static final int BACKGROUND_ROUND_COUNT = 250;

  private final ShardId shardId;
  private final LeaderDirectory directory;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private final Set<NodeId> probedNodes = new TreeSet<>();

  /** Nodes that a member has named as the leader; the route may not list them yet. */
  private final Set<NodeId> hintedNodes = new TreeSet<>();

  /** Nodes whose last answer said that their replica is suspect and has no leader. */
  private final Set<NodeId> suspectNodes = new TreeSet<>();

  private volatile @Nullable NodeId leader;
  private volatile boolean split;
  private boolean probing;

  /** The number of the latest round of probes. */
  private volatile long round;

  /** The latest round, if it found neither a leader nor a majority of the voters; otherwise 0. */
  private volatile long failedRound;

  private long lastBackgroundRound;

  LeaderTracker(ShardId shardId, @Nullable NodeId leader, LeaderDirectory directory) {
    this.shardId = shardId;
    this.leader = leader;
    this.directory = directory;
  }

  ShardId getShardId() {
    return shardId;
  }

  @Nullable NodeId getLeader() {
    return leader;
  }

  boolean isSplit() {
    return split;
  }

  long getRound() {
    return round;
  }

  /** Returns whether a round after {@code earlierRound} shows that no majority is reachable. */
  boolean lacksMajoritySince(long earlierRound) {
    return failedRound > earlierRound;
  }

  /** Probes without a waiting call, until a leader answers or the background rounds end. */
  void probeInBackground() {
    synchronized (this) {
      lastBackgroundRound = round + BACKGROUND_ROUND_COUNT;
      if (probing) {
        return;
      }
      probing = true;
    }
    probeMembers();
  }

  void markSplit() {
    split = true;
    wakeWaiters();
  }

  /** Replaces the leader with {@code replacement}, unless another call has already replaced it. */
  void replaceLeader(NodeId formerLeader, @Nullable NodeId replacement) {
    synchronized (this) {
      if (!formerLeader.equals(leader)) {
        return;
      }
      hintedNodes.add(formerLeader);
      leader = formerLeader.equals(replacement) ? null : replacement;
    }
    wakeWaiters();
  }

  /** Runs {@code waiter} once, when the leader is no longer {@code observedLeader}. */
  void awaitChange(@Nullable NodeId observedLeader, Runnable waiter) {
    boolean changed;
    boolean startsProbing = false;
    synchronized (this) {
      changed = split || !Objects.equals(leader, observedLeader);
      if (!changed) {
        waiters.add(waiter);
        startsProbing = !probing;
        probing = true;
      }
    }
    if (changed) {
      waiter.run();
    } else if (startsProbing) {
      probeMembers();
    }
  }

  synchronized void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  private void wakeWaiters() {
    List<Runnable> woken;
    synchronized (this) {
      woken = List.copyOf(waiters);
      waiters.clear();
    }
    woken.forEach(Runnable::run);
  }

  private void finishRound() {
    boolean lacksMajority;
    synchronized (this) {
      lacksMajority = isMajorityUnreachable();
      failedRound = lacksMajority ? round : 0;
      if (lacksMajority) {
        // A request that is sent to a frozen leader would have an unknown outcome.
        forgetLeader();
      }
    }
    if (lacksMajority) {
      wakeWaiters();
    }
    probeMembers();
  }

  /** A reachable leader may have followers that this node does not reach; if not, it steps down. */
  private boolean isMajorityUnreachable() {
    NodeId current = leader;
    return (current == null || directory.isUnreachable(current))
        && directory.lacksQuorum(shardId, directory::isUnreachable, suspectNodes);
  }

  /** The next call then probes first, and so risks no unknown outcome. */
  void forgetLeaderIf(Predicate<NodeId> isAbsent) {
    NodeId current = leader;
    if (current != null && isAbsent.test(current)) {
      replaceLeader(current, null);
    }
  }

  private void forgetLeader() {
    NodeId former = leader;
    if (former != null) {
      hintedNodes.add(former);
      leader = null;
    }
  }

  private void probeMembers() {
    boolean isRouted = directory.isRouted(shardId);
    if (!isRouted) {
      wakeWaiters();
    }
    List<NodeId> targets = new ArrayList<>();
    NodeId believedLeader;
    synchronized (this) {
      long nextRound = round + 1;
      probing = !waiters.isEmpty() || (isRouted && !split && nextRound <= lastBackgroundRound);
      if (!probing) {
        failedRound = 0;
        return;
      }
      round = nextRound;
      believedLeader = leader;
      Set<NodeId> candidates = new TreeSet<>(directory.getNodes(shardId));
      candidates.addAll(hintedNodes);
      boolean lacksMajority = isMajorityUnreachable();
      for (NodeId node : candidates) {
        // A refusal must not rest on a probe that was lost before the network healed.
        if (probedNodes.add(node) || lacksMajority) {
          targets.add(node);
        }
      }
    }
    directory.getTimers().schedule(computeProbeInterval(), this::finishRound);
    for (NodeId node : targets) {
      directory
          .probe(node, shardId)
          .whenComplete((reply, _) -> handleProbeReply(node, node.equals(believedLeader), reply));
    }
  }

  private Duration computeProbeInterval() {
    Duration scaled = METADATA_PROBE_INTERVAL_PER_NODE.multipliedBy(directory.countNodes());
    return shardId.equals(ShardId.METADATA) && scaled.compareTo(PROBE_INTERVAL) > 0
        ? scaled
        : PROBE_INTERVAL;
  }

  private void handleProbeReply(NodeId node, boolean wasLeader, @Nullable Reply<Empty> reply) {
    boolean changed = false;
    synchronized (this) {
      probedNodes.remove(node);
      if (reply instanceof Reply.Retry<Empty>) {
        suspectNodes.add(node);
      } else if (reply != null) {
        suspectNodes.remove(node);
      }
      if (reply instanceof Reply.Success<Empty>) {
        lastBackgroundRound = 0;
        suspectNodes.clear();
        // The late answer of a former leader must not replace its successor.
        if (!wasLeader) {
          changed = true;
          leader = node;
          hintedNodes.clear();
        }
      } else if (reply instanceof Reply.Split<Empty>) {
        changed = true;
        split = true;
      } else if (reply != null) {
        if (wasLeader && node.equals(leader)) {
          forgetLeader();
        }
        if (reply instanceof Reply.Redirect<Empty> redirect && redirect.leaderHint() != null) {
          hintedNodes.add(redirect.leaderHint());
        }
      }
      if (failedRound > 0 && !isMajorityUnreachable()) {
        failedRound = 0;
      }
    }
    if (changed) {
      wakeWaiters();
    }
  }
}
