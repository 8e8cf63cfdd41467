package io.cedarline.simulation.cluster;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.SimulatedNetwork;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.simulation.history.Invariant;
import io.cedarline.simulation.history.WriteRecord;
import io.cedarline.storage.log.GroupLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Checks that the coordinator of a new write had a path to a majority of the shard's voters at some
 * time before it acknowledged the write. An instance covers one request, from its creation on.
 */
public final class MajorityCheck {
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
    List<Machine> reachable = listReachableMachines();
    // The voters can change during the request, and the replicas learn that at different times.
    List<ReplicaStatus> statuses = new ArrayList<>(initialStatuses);
    statuses.addAll(listStatuses(reachable));
    List<Membership> appliedMemberships =
        statuses.stream()
            .filter(status -> status.shardId().equals(shard))
            .map(ReplicaStatus::membership)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (appliedMemberships.isEmpty()) {
      return;
    }
    List<Membership> memberships =
        Stream.concat(appliedMemberships.stream(), streamAppendedMemberships(reachable, shard))
            .distinct()
            .toList();
    check(
        memberships.stream().anyMatch(membership -> hasMajority(membership, reachable)),
        Invariant.P5_NO_WRITES_WITHOUT_MAJORITY,
        "{} was acknowledged by {}, which could reach only {}; the shard has {}",
        write,
        coordinator,
        reachable,
        memberships);
  }

  /**
   * A leader counts a membership from its append, but a status shows only an applied one. A log
   * that ends in an earlier term than another is omitted, because it can have a deposed leader's
   * entries.
   */
  private static Stream<Membership> streamAppendedMemberships(
      List<Machine> machines, ShardId shard) {
    List<GroupLog> logs =
        machines.stream()
            .map(machine -> machine.getSimulatedNode().getLogStore().getGroups().get(shard))
            .filter(Objects::nonNull)
            .toList();
    long latestTerm = logs.stream().mapToLong(MajorityCheck::getLastTerm).max().orElse(0);
    return logs.stream()
        .filter(log -> getLastTerm(log) == latestTerm)
        .flatMap(log -> log.getMemberships().reversed().values().stream().limit(1));
  }

  private static long getLastTerm(GroupLog log) {
    return log.getTerm(log.getLastIndex());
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
