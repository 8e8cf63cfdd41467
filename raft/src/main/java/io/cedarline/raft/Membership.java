package io.cedarline.raft;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group. All lists are sorted and free of duplicates, and no learner is a voter.
 *
 * @param previousVoters the voters before a change, while every quorum must also be a quorum of
 *     those (joint consensus); otherwise empty
 */
public record Membership(
    List<ReplicaId> voters, List<ReplicaId> learners, List<ReplicaId> previousVoters) {
  public Membership {
    voters = voters.stream().distinct().sorted().toList();
    learners = learners.stream().distinct().sorted().toList();
    previousVoters = previousVoters.stream().distinct().sorted().toList();
    if (voters.isEmpty()) {
      throw new IllegalArgumentException("a membership needs at least one voter");
    }
    if (learners.stream().anyMatch(voters::contains)) {
      throw new IllegalArgumentException(
          "voters " + voters + " and learners " + learners + " overlap");
    }
  }

  public Membership(List<ReplicaId> voters, List<ReplicaId> learners) {
    this(voters, learners, List.of());
  }

  public static Membership ofVoters(Collection<ReplicaId> voters) {
    return new Membership(List.copyOf(voters), List.of());
  }

  /** Layout: the lists of voters, learners and previous voters. */
  public static Membership read(BinaryReader input) {
    try {
      return new Membership(
          input.readList(ReplicaId::read),
          input.readList(ReplicaId::read),
          input.readList(ReplicaId::read));
    } catch (IllegalArgumentException e) {
      throw new CorruptDataException("invalid membership", e);
    }
  }

  public void write(BinaryWriter output) {
    output
        .writeList(voters, ReplicaId::write)
        .writeList(learners, ReplicaId::write)
        .writeList(previousVoters, ReplicaId::write);
  }

  public boolean isVoter(ReplicaId replica) {
    return voters.contains(replica);
  }

  public boolean isLearner(ReplicaId replica) {
    return learners.contains(replica);
  }

  public boolean contains(ReplicaId replica) {
    return isVoter(replica) || isLearner(replica);
  }

  /** Returns the voters, then the learners. */
  public List<ReplicaId> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean hasPreviousVoters() {
    return !previousVoters.isEmpty();
  }

  /** Returns the sets of voters in each of which a quorum is needed. */
  List<List<ReplicaId>> getVoterSets() {
    return hasPreviousVoters() ? List.of(voters, previousVoters) : List.of(voters);
  }

  /**
   * Returns whether {@code first} and {@code second} are all the voters, or all the previous
   * voters, so that every quorum needs both.
   */
  public boolean hasVoterPair(ReplicaId first, ReplicaId second) {
    return getVoterSets().contains(Stream.of(first, second).sorted().toList());
  }

  /** Returns the replicas that count in some quorum: the voters and the previous voters. */
  public List<ReplicaId> getElectorate() {
    return Stream.concat(voters.stream(), previousVoters.stream()).distinct().toList();
  }

  Membership withPreviousVoters(List<ReplicaId> replicas) {
    return new Membership(voters, learners, replicas);
  }

  /** Returns the number of voters that form a majority. */
  public int getQuorumSize() {
    return QuorumRules.getQuorumSize(voters);
  }

  /** Returns this membership with {@code replica} added as, or promoted to, a voter. */
  public Membership withVoter(ReplicaId replica) {
    return new Membership(include(voters, replica), exclude(learners, replica));
  }

  /** Returns this membership with {@code replica} added as, or demoted to, a learner. */
  public Membership withLearner(ReplicaId replica) {
    return new Membership(exclude(voters, replica), include(learners, replica));
  }

  public Membership without(ReplicaId replica) {
    return new Membership(exclude(voters, replica), exclude(learners, replica));
  }

  private static List<ReplicaId> include(List<ReplicaId> replicas, ReplicaId replica) {
    return Stream.concat(replicas.stream(), Stream.of(replica)).toList();
  }

  private static List<ReplicaId> exclude(List<ReplicaId> replicas, ReplicaId replica) {
    return replicas.stream().filter(other -> !other.equals(replica)).toList();
  }
}
