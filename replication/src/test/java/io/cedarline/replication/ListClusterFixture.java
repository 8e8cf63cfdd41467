package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.replication.testing.TestCluster;
import io.cedarline.replication.testing.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Six nodes, with one group on the first three, which {@code n0} leads at first. */
abstract class ListClusterFixture {
  static final ShardId SHARD = new ShardId(new UUID(1, 1), HashRange.ALL);
  static final ShardId LOWER = SHARD.getChildren().getFirst();
  static final ShardId UPPER = SHARD.getChildren().getLast();
  static final long LOW_HASH = 1;
  static final long HIGH_HASH = HashRange.HASH_COUNT - 1;

  final History history = new History();
  final TestCluster<ListStore> cluster =
      new TestCluster<>(1, 6, context -> new ListStore(context.disk(), history));
  final TestNode<ListStore> n0 = cluster.getNode(0);
  final TestNode<ListStore> n1 = cluster.getNode(1);
  final TestNode<ListStore> n2 = cluster.getNode(2);
  final TestNode<ListStore> n3 = cluster.getNode(3);
  private long lastValue;

  @BeforeEach
  void createGroup() {
    cluster.startAll();
    assertThat(cluster.createGroup(SHARD, List.of(n0, n1, n2))).isEqualTo(n0);
    cluster.runFor(Duration.ofMillis(200));
  }

  @AfterEach
  void checkHistory() {
    assertThat(history.getViolations()).isEmpty();
  }

  CompletableFuture<Void> submitAppend(TestNode<ListStore> node, long hash) {
    return node.getFactory()
        .findMachine(hash)
        .orElseThrow()
        .execute(new ListCommand.Append(hash, ++lastValue));
  }

  /** Appends {@code count} values to each of the two hashes that {@code shardId} owns. */
  void appendValues(ShardId shardId, int count) {
    for (int i = 0; i < count; i++) {
      for (long hash : new long[] {LOW_HASH, HIGH_HASH}) {
        if (shardId.range().contains(hash)) {
          cluster.awaitResult(submitAppend(cluster.awaitLeader(shardId), hash));
        }
      }
    }
  }

  void execute(ShardId shardId, ListCommand command) {
    cluster.awaitResult(
        cluster.awaitLeader(shardId).getFactory().getMachine(shardId).execute(command));
  }

  void splitGroup(ShardId shardId) {
    execute(shardId, new ListCommand.Split(shardId));
    shardId.getChildren().forEach(cluster::awaitLeader);
  }

  /** Trims the whole log on every reachable replica. */
  void trimLog(ShardId shardId) {
    execute(shardId, new ListCommand.Trim());
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** Waits until {@code node} holds every value that any replica has applied. */
  void awaitAllValues(TestNode<ListStore> node) {
    cluster.runUntil(() -> holdsAllValues(node, LOW_HASH) && holdsAllValues(node, HIGH_HASH));
  }

  private boolean holdsAllValues(TestNode<ListStore> node, long hash) {
    return node.getFactory()
        .findMachine(hash)
        .map(machine -> machine.getValues(hash))
        .equals(Optional.of(history.getValues(hash)));
  }

  static ReplicaStatus getStatus(TestNode<ListStore> node, ShardId shardId) {
    return node.findStatus(shardId).orElseThrow();
  }

  void restart(TestNode<ListStore> node) {
    cluster.awaitResult(node.start());
  }
}
