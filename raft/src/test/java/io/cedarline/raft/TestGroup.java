package io.cedarline.raft;

import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.common.simulation.SimulatedScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The replicas of one group on a virtual network, for scripted and for random tests. */
final class TestGroup {
  static final Codec<RaftMessage> MESSAGE_CODEC =
      new Codec<>(RaftMessage::write, RaftMessage::read);

  record Envelope(ReplicaId sender, ReplicaId target, RaftMessage message) {
    boolean involves(TestReplica replica) {
      return sender.equals(replica.id) || target.equals(replica.id);
    }
  }

  final SimulatedScheduler scheduler;
  final RandomGenerator random;
  final RaftConfig config;
  final RaftInvariants invariants;
  final Map<ReplicaId, TestReplica> replicas = new TreeMap<>();

  NetworkConditions conditions = NetworkConditions.RELIABLE;
  Predicate<Envelope> dropFilter = _ -> false;
  double cacheMissProbability;

  private long lastReplicaNumber;
  private long lastCommandNumber;

  TestGroup(long seed, int voterCount, RaftConfig config) {
    this.config = config;
    scheduler = new SimulatedScheduler(seed);
    random = scheduler.createRandom();
    Membership membership =
        Membership.ofVoters(Stream.generate(this::createReplicaId).limit(voterCount).toList());
    invariants = new RaftInvariants(membership);
    for (ReplicaId id : membership.voters()) {
      replicas.put(id, new TestReplica(this, id, new DiskImage(membership)));
    }
  }

  ReplicaId createReplicaId() {
    return new ReplicaId(new NodeId("node"), ++lastReplicaNumber);
  }

  Duration drawDelay(Duration maximum) {
    return Duration.ofNanos(random.nextLong(maximum.toNanos() + 1));
  }

  boolean drawCacheMiss() {
    return random.nextDouble() < cacheMissProbability;
  }

  void send(ReplicaId sender, ReplicaId target, RaftMessage message) {
    byte[] bytes = MESSAGE_CODEC.encode(message);
    scheduler.addToTrace(bytes.length);
    Envelope envelope = new Envelope(sender, target, MESSAGE_CODEC.decode(bytes));
    if (dropFilter.test(envelope) || random.nextDouble() < conditions.lossProbability()) {
      return;
    }
    do {
      boolean isDelayed = random.nextDouble() < conditions.delayProbability();
      Duration delay = drawDelay(isDelayed ? conditions.maxDelay() : conditions.maxLatency());
      scheduler.schedule(delay, () -> deliver(envelope));
    } while (random.nextDouble() < conditions.duplicationProbability());
  }

  void deliver(Envelope envelope) {
    TestReplica target = replicas.get(envelope.target());
    if (target != null) {
      target.run(node -> node.step(envelope.sender(), envelope.message()));
    }
  }

  /** Returns the running leader with the highest term. */
  Optional<TestReplica> findLeader() {
    return replicas.values().stream()
        .filter(TestReplica::isLeader)
        .max(Comparator.comparingLong(replica -> replica.node.getTerm()));
  }

  /** Runs until a leader exists and has had time to commit its first entry on all replicas. */
  TestReplica awaitLeader() {
    scheduler.runUntil(() -> findLeader().isPresent());
    scheduler.runFor(Duration.ofMillis(200));
    return findLeader().orElseThrow();
  }

  List<TestReplica> getOthers(TestReplica excluded) {
    return replicas.values().stream().filter(replica -> !replica.equals(excluded)).toList();
  }

  /** Proposes a unique command and returns its index. */
  long propose(TestReplica leader) {
    byte[] command = new BinaryWriter().writeLong(++lastCommandNumber).toByteArray();
    leader.run(node -> node.propose(command));
    return leader.log.getLastIndex();
  }

  /** Copies the applied prefix of {@code source} now, and installs it after {@code delay}. */
  void copyReplica(TestReplica source, ReplicaId targetId, Duration delay) {
    DiskImage copy = source.getDisk().copyUpTo(source.node.getApplicableIndex());
    copy.hardState = HardState.INITIAL;
    scheduler.schedule(
        delay,
        () -> {
          TestReplica target = replicas.get(targetId);
          if (target == null) {
            replicas.put(targetId, new TestReplica(this, targetId, copy));
          } else {
            target.installCopy(copy);
          }
        });
  }
}
