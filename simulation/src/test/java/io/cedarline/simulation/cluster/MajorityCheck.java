package io.cedarline.simulation.cluster;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.SimulatedNetwork;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.simulation.history.Invariant;
import io.cedarline.simulation.history.WriteRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks that the coordinator of a new write had a path to a majority of the shard's voters at some
 * time before it acknowledged the write. An instance covers one request, from its creation on.
 */
public final class MajorityCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int MAX_POLL_COUNT = 200;

  private final Environment environment;
  private final SimulatedNetwork network;
  private final Machine coordinator;
  private final long initialHealCount;
  private final Map<Machine, SimulatedRuntime> crashedRuntimes = new HashMap<>();
  private final List<List<Machine>> blockedPairs = new ArrayList<>();
  private final List<ReplicaStatus> initialStatuses;

  public MajorityCheck(Environment environment, Machine coordinator) {
    this.environment = environment;
    this.coordinator = coordinator;
    network = environment.getNetwork();
    initialHealCount = network.getHealCount();
    for (Machine machine : environment.getMachines()) {
      if (!machine.isRunning()) {
        crashedRuntimes.put(machine, machine.getRuntime());
      }
      for (Machine peer : environment.getMachines()) {
        if (network.isBlocked(machine.getId(), peer.getId())
            && network.isBlocked(peer.getId(), machine.getId())) {
          blockedPairs.add(List.of(machine, peer));
        }
      }
    }
    initialStatuses = hasFault() ? listStatuses(listReachableMachines()) : List.of();
  }

  private boolean hasFault() {
    return !crashedRuntimes.isEmpty() || !blockedPairs.isEmpty();
  }

  /**
   * {@code write} was first sent in this request, and its response says that {@code shard} saved
   * it.
   */
  public void checkSavedWrite(WriteRecord write, ShardId shard) {
    // A duplicate can vote in place of a machine that is down or cut off.
    if (!hasFault() || environment.getMachines().stream().anyMatch(Machine::mayHaveDuplicate)) {
      return;
    }
    checkMemberships(write, shard, listReachableMachines(), MAX_POLL_COUNT);
  }

  /**
   * A leader counts a new membership from its append, but a status shows it only once it is
   * applied. So the check waits for that, with the machines that were reachable at the
   * acknowledgement.
   */
  private void checkMemberships(
      WriteRecord write, ShardId shard, List<Machine> reachable, int remainingPollCount) {
    // The voters can change during the request, and the replicas learn that at different times.
    List<ReplicaStatus> statuses = new ArrayList<>(initialStatuses);
    statuses.addAll(listStatuses(reachable));
    List<Membership> memberships =
        statuses.stream()
            .filter(status -> status.shardId().equals(shard))
            .map(ReplicaStatus::membership)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    boolean hasMajority =
        memberships.isEmpty()
            || memberships.stream().anyMatch(membership -> hasMajority(membership, reachable));
    if (!hasMajority && remainingPollCount > 0) {
      environment
          .getScheduler()
          .schedule(
              POLL_INTERVAL,
              () -> checkMemberships(write, shard, reachable, remainingPollCount - 1));
      return;
    }
    check(
        hasMajority,
        Invariant.P5_NO_WRITES_WITHOUT_MAJORITY,
        "{} was acknowledged by {}, which could reach only {}; the shard has {}",
        write,
        coordinator,
        reachable,
        memberships);
  }

  private static boolean hasMajority(Membership membership, List<Machine> machines) {
    long voterCount =
        membership.voters().stream()
            .filter(voter -> machines.stream().anyMatch(each -> each.getId().equals(voter.node())))
            .count();
    return 2 * voterCount > membership.voters().size();
  }

  /** Omits a machine only if it has been down, or cut off, since the start of the request. */
  private List<Machine> listReachableMachines() {
    List<Machine> reachable = new ArrayList<>(List.of(coordinator));
    boolean hasHealed = network.getHealCount() != initialHealCount;
    for (int i = 0; i < reachable.size(); i++) {
      for (Machine peer : environment.getMachines()) {
        if (!reachable.contains(peer)
            && !peer.getRuntime().equals(crashedRuntimes.get(peer))
            && (hasHealed || !blockedPairs.contains(List.of(reachable.get(i), peer)))) {
          reachable.add(peer);
        }
      }
    }
    return reachable;
  }

  private static List<ReplicaStatus> listStatuses(List<Machine> machines) {
    return machines.stream()
        .filter(Machine::isRunning)
        .flatMap(machine -> machine.getNode().getReplication().getStatuses().stream())
        .toList();
  }
}
