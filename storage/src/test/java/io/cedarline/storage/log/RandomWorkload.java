package io.cedarline.storage.log;

import static io.cedarline.storage.log.LogFixture.MEMBERSHIP;
import static io.cedarline.storage.log.LogFixture.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Makes random changes to a store and to a model. After a crash, the store must equal the model
 * after some prefix of the changes that includes all acknowledged ones.
 */
final class RandomWorkload {
  private record Export(
      ShardId shard, GroupModel content, Path directory, CompletableFuture<Void> completion) {}

  private final RandomGenerator random;
  private final List<SortedMap<ShardId, GroupModel>> history = new ArrayList<>();
  private final AtomicInteger acknowledgedIndex = new AtomicInteger();
  private LogStore store;
  private Export export;
  private CompletableFuture<?> installation = CompletableFuture.completedFuture(null);
  private long nextNumber = 1;

  RandomWorkload(RandomGenerator random) {
    this.random = random;
    history.add(new TreeMap<>());
  }

  /** Checks the state of a reopened store, and continues from it. */
  void verifyRecovery(LogStore recoveredStore) {
    SortedMap<ShardId, GroupModel> recovered = GroupModel.readAll(recoveredStore);
    List<SortedMap<ShardId, GroupModel>> allowed =
        history.subList(acknowledgedIndex.get(), history.size());
    if (recoveredStore.getDiskStatus() == DiskStatus.SUSPECT) {
      allowed.forEach(groups -> groups.replaceAll((_, group) -> group.markSuspect()));
    }
    assertThat(allowed).contains(recovered);
    history.clear();
    history.add(recovered);
    acknowledgedIndex.set(0);
    store = recoveredStore;
    export = null;
    installation = CompletableFuture.completedFuture(null);
  }

  /** Adds a state to the history, and returns the action that acknowledges it. */
  private Runnable addState(SortedMap<ShardId, GroupModel> groups) {
    history.add(groups);
    int index = history.size() - 1;
    return () -> acknowledgedIndex.accumulateAndGet(index, Math::max);
  }

  /** Makes one change, unless an installation has yet to take its position in the order. */
  void runStep() {
    if (!installation.isDone()) {
      return;
    }
    installation.join();
    SortedMap<ShardId, GroupModel> groups = new TreeMap<>(history.getLast());
    int choice = random.nextInt(100);
    if (groups.isEmpty() || choice < 4) {
      createGroup(groups);
      return;
    }
    ShardId shard = List.copyOf(groups.keySet()).get(random.nextInt(groups.size()));
    GroupModel group = groups.get(shard);
    GroupLog log = store.getGroups().get(shard);
    long index = random.nextLong(group.firstIndex() - 1, group.getLastIndex() + 1);
    if (choice < 7) {
      groups.remove(shard);
      store.deleteGroup(shard).thenRun(addState(groups));
    } else if (choice < 10 && groups.size() < 6) {
      HardState hardState = createHardState();
      groups.remove(shard);
      shard.getChildren().forEach(c -> groups.put(c, group.createChild(shard, index, hardState)));
      store.forkGroup(shard, index, hardState).thenRun(addState(groups));
    } else if (choice < 18) {
      groups.put(shard, group.trimPrefix(index + 1));
      addState(groups);
      log.trimPrefix(index + 1);
    } else if (choice < 22 && export == null) {
      Path directory = Path.of("/data/export-" + nextNumber++);
      GroupModel content = group.replaceSuffix(index, List.of());
      export = new Export(shard, content, directory, log.export(index, directory));
    } else if (choice < 28 && export != null && export.completion().isDone()) {
      installExport(groups);
    } else if (choice < 38) {
      verifyRead(log, group, index + 1);
    } else {
      appendEntries(groups, log, choice < 46 ? index : group.getLastIndex());
    }
  }

  private HardState createHardState() {
    return new HardState(nextNumber++, random.nextBoolean() ? REPLICA : null, false);
  }

  private void createGroup(SortedMap<ShardId, GroupModel> groups) {
    ShardId shard = LogFixture.createShard((int) nextNumber++);
    groups.put(shard, GroupModel.createEmpty(REPLICA, MEMBERSHIP));
    store.createGroup(shard, REPLICA, HardState.INITIAL, MEMBERSHIP).thenRun(addState(groups));
  }

  private void installExport(SortedMap<ShardId, GroupModel> groups) {
    ShardId shard = export.shard();
    export.completion().join();
    if (groups.containsKey(shard) || groups.keySet().stream().noneMatch(shard::overlaps)) {
      ReplicaId replica = new ReplicaId(REPLICA.node(), nextNumber++);
      HardState hardState = createHardState();
      groups.put(shard, export.content().withIdentity(replica, hardState));
      installation =
          store
              .installGroup(shard, replica, hardState, export.directory())
              .thenRun(addState(groups));
    }
    export = null;
  }

  private void verifyRead(GroupLog log, GroupModel group, long fromIndex) {
    long toIndex = fromIndex + random.nextInt(30);
    long maxBytes = random.nextInt(1, 3000);
    List<LogEntry> expected = new ArrayList<>();
    long byteCount = 0;
    for (LogEntry entry : group.entries()) {
      if (entry.index() >= fromIndex && entry.index() <= toIndex && byteCount < maxBytes) {
        expected.add(entry);
        byteCount += entry.estimateByteCount();
      }
    }
    assertThat(log.readEntries(fromIndex, toIndex, maxBytes)).isEqualTo(expected);
    List<LogEntry> cached = log.readCachedEntries(fromIndex, toIndex, maxBytes);
    assertThat(cached).isEqualTo(expected.subList(0, cached.size()));
  }

  private void appendEntries(SortedMap<ShardId, GroupModel> groups, GroupLog log, long afterIndex) {
    GroupModel group = groups.get(log.getShardId());
    boolean newTerm = afterIndex < group.getLastIndex() || random.nextInt(8) == 0;
    HardState hardState = newTerm ? createHardState() : group.hardState();
    List<LogEntry> entries = new ArrayList<>();
    for (int count = random.nextInt(6); count > 0; count--) {
      entries.add(createEntry(hardState.term() + 1, afterIndex + entries.size() + 1));
    }
    GroupModel changed = entries.isEmpty() ? group : group.replaceSuffix(afterIndex, entries);
    groups.put(log.getShardId(), changed.withIdentity(group.replica(), hardState));
    log.append(newTerm ? hardState : null, entries, addState(groups));
  }

  private LogEntry createEntry(long term, long index) {
    int choice = random.nextInt(200);
    if (choice < 10) {
      return new LogEntry(term, index, new LogEntry.NoOp());
    }
    if (choice < 20) {
      ReplicaId learner = new ReplicaId(REPLICA.node(), ++nextNumber);
      return new LogEntry(
          term, index, new LogEntry.MembershipChange(MEMBERSHIP.withLearner(learner)));
    }
    // The largest entries do not fit into the write-ahead log of the minimal options.
    return LogFixture.createEntry(term, index, random.nextInt(choice < 22 ? 50_000 : 400));
  }
}
