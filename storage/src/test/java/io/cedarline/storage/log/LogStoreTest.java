package io.cedarline.storage.log;

import static io.cedarline.storage.log.LogFixture.DIRECTORY;
import static io.cedarline.storage.log.LogFixture.SEGMENTS;
import static io.cedarline.storage.log.LogFixture.SHARD;
import static io.cedarline.storage.log.LogFixture.createEntry;
import static io.cedarline.storage.log.LogFixture.submitEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LogStoreTest {
  private final LogFixture fixture = new LogFixture(1);
  private GroupLog log;

  @BeforeEach
  void createGroup() {
    fixture.openStore();
    log = fixture.createGroup(SHARD);
  }

  @Test
  void appendsOfAllGroupsShareOneSyncAndCompleteInOrder() {
    List<GroupLog> logs = List.of(log, fixture.createGroup(LogFixture.createShard(2)));
    long operationCount = fixture.disk.getOperationCount();
    List<Integer> completions = new ArrayList<>();

    IntStream.range(0, 10)
        .forEach(i -> submitEntry(logs.get(i % 2), 10).thenRun(() -> completions.add(i)));

    assertThat(log.readCachedEntries(1, 5, 1000)).hasSize(5);
    assertThat(completions).isEmpty();
    fixture.scheduler.runUntil(() -> completions.size() == 10);
    assertThat(completions).isSorted();
    assertThat(fixture.disk.getOperationCount() - operationCount).as("write and sync").isEqualTo(2);
  }

  @Test
  void failedSyncIsFatalAndCompletesNothing() {
    List<Throwable> failures = new ArrayList<>();
    fixture.runtime.setFatalErrorHandler((_, cause) -> failures.add(cause));
    fixture.disk.failNextForce();

    CompletableFuture<Void> durable = submitEntry(log, 10);
    fixture.runBackgroundWork();

    assertThat(failures).hasSize(1);
    assertThat(durable).isNotDone();
  }

  @Test
  void invalidChangesAreRefusedWithoutEffect() {
    fixture.appendEntries(log, 5);
    log.trimPrefix(3);
    GroupModel before = GroupModel.read(log);

    for (List<Long> indices : List.of(List.of(2L), List.of(7L), List.of(4L, 6L))) {
      var entries = indices.stream().map(index -> createEntry(2, index, 1)).toList();
      assertThatThrownBy(() -> log.append(new HardState(2, null, false), entries, () -> {}))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> log.trimPrefix(7)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> fixture.store.forkGroup(SHARD, 6, HardState.INITIAL))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> fixture.createGroup(SHARD)).hasMessageContaining("already exists");
    assertThatThrownBy(() -> fixture.createGroup(SHARD.getChildren().getFirst()))
        .hasMessageContaining("overlaps");
    assertThatThrownBy(() -> log.readEntries(2, 5, 1)).isInstanceOf(LogTrimmedException.class);
    assertThatThrownBy(fixture::openStore).hasMessageContaining("locked");
    assertThat(GroupModel.read(log)).isEqualTo(before);
  }

  @Test
  void logOfADeletedGroupCannotChangeItsSuccessor() {
    fixture.appendEntries(log, 100);
    fixture.store.deleteGroup(SHARD);
    GroupLog successor = fixture.createGroup(SHARD);
    fixture.runBackgroundWork();

    assertThatThrownBy(() -> log.append(null, List.of(createEntry(1, 1, 1)), () -> {}))
        .hasMessageContaining("closed");
    assertThatThrownBy(() -> log.readEntries(1, 1, 1)).isInstanceOf(LogTrimmedException.class);
    assertThat(successor.getLastIndex()).isZero();
  }

  @Test
  void childrenShareTheParentsFilesUntilBothHaveTrimmed() {
    fixture.appendEntries(log, 200);
    fixture.runBackgroundWork();
    Path oldestFile = fixture.disk.list(SEGMENTS).getFirst();

    List<GroupLog> children =
        fixture.scheduler.awaitResult(fixture.store.forkGroup(SHARD, 198, HardState.INITIAL));
    assertThat(children.get(0).getLastSplitIndex()).isEqualTo(198);
    children.get(0).trimPrefix(199);
    fixture.runBackgroundWork();

    assertThat(children.get(1).readEntries(1, 200, Long.MAX_VALUE)).hasSize(198);
    assertThat(fixture.disk.exists(oldestFile)).isTrue();
    children.get(1).trimPrefix(100);
    fixture.runBackgroundWork();
    assertThat(fixture.disk.exists(oldestFile)).isFalse();
  }

  @Test
  void onlyTheTailStaysInMemoryAndRestartReadsNoSegment() {
    fixture.appendEntries(log, 5000);
    fixture.runBackgroundWork();

    assertThat(log.readCachedEntries(4900, 5000, Long.MAX_VALUE)).isEmpty();
    assertThat(log.readCachedEntries(4990, 5000, Long.MAX_VALUE)).hasSize(11);
    assertThat(log.getByteCount(2501)).isBetween(2500 * 100L, 2500 * 130L);
    long readByteCount = fixture.disk.getReadByteCount();
    fixture.restartProcess();
    assertThat(fixture.disk.getReadByteCount() - readByteCount)
        .isLessThan(2 * fixture.options.walBytes());
    assertThat(GroupModel.read(fixture.getGroup(SHARD)).entries()).hasSize(5000);
  }

  @Test
  void reserveIsReleasedWhenSpaceRunsOutAndRebuiltAfterATrim() {
    Path reserve = DIRECTORY.resolve("reserve");
    fixture.disk.setCapacity(400_000);
    fixture.runBackgroundWork();
    while (fixture.store.getUsableBytes() > 0) {
      fixture.appendEntries(log, 50);
      fixture.runBackgroundWork();
    }
    assertThat(fixture.disk.getFileSize(reserve)).isEqualTo(fixture.options.reserveBytes());

    fillDisk();
    fixture.appendEntries(log, 200);

    assertThat(fixture.disk.exists(reserve)).isFalse();
    assertThat(fixture.store.isOverloaded()).isFalse();
    log.trimPrefix(log.getLastIndex());
    fixture.runBackgroundWork();
    assertThat(fixture.store.getUsableBytes()).isPositive();
    assertThat(fixture.disk.exists(reserve)).isTrue();
  }

  @Test
  void startSucceedsWithNoFreeByteAndNoReserveLeft() {
    fixture.disk.setCapacity(400_000);
    fixture.scheduler.runFor(Duration.ofSeconds(3));
    fixture.disk.delete(DIRECTORY.resolve("reserve"));
    fillDisk();
    while (!fixture.store.isOverloaded()) {
      fixture.appendEntries(log, 1);
    }
    long lastIndex = log.getLastIndex();
    fixture.disk.setCapacity(fixture.disk.getUsedBytes());

    fixture.restartProcess();

    assertThat(fixture.getGroup(SHARD).getLastIndex()).isEqualTo(lastIndex);
    assertThat(fixture.store.getUsableBytes()).isZero();
  }

  private void fillDisk() {
    try (DiskFile file = fixture.disk.create(Path.of("/data/other"))) {
      file.preallocate(fixture.disk.getUsableBytes(DIRECTORY));
    }
  }

  @Test
  void votesAndTrimsCommitOnADiskWithoutAnySpace() {
    fixture.disk.setCapacity(300_000);
    while (!fixture.store.isOverloaded()) {
      fixture.appendEntries(log, 1);
    }
    assertThat(fixture.disk.getUsableBytes(DIRECTORY)).isZero();

    CompletableFuture<Void> vote = new CompletableFuture<>();
    log.append(new HardState(2, LogFixture.REPLICA, false), List.of(), () -> vote.complete(null));
    fixture.scheduler.awaitResult(vote);
    log.trimPrefix(log.getLastIndex() - 100);
    fixture.runBackgroundWork();

    assertThat(fixture.store.isOverloaded()).isFalse();
    fixture.appendEntries(log, 200);
    GroupModel expected = GroupModel.read(log);
    fixture.disk.losePower();
    fixture.restartProcess();
    assertThat(GroupModel.read(fixture.getGroup(SHARD))).isEqualTo(expected);
  }

  @Test
  void fullWriteAheadLogWaitsForSpaceAndLosesNothing() {
    fixture.disk.delete(DIRECTORY.resolve("reserve"));
    fixture.disk.setCapacity(fixture.disk.getUsedBytes());
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    IntStream.range(0, 100).forEach(_ -> appends.add(submitEntry(log, 1000)));
    fixture.runBackgroundWork();
    assertThat(appends.getFirst()).isDone();
    assertThat(appends.getLast()).isNotDone();

    fixture.disk.setCapacity(1_000_000);
    fixture.scheduler.awaitResult(appends.getLast());

    fixture.disk.losePower();
    fixture.restartProcess();
    assertThat(GroupModel.read(fixture.getGroup(SHARD)).entries()).hasSize(100);
  }

  @Test
  void measuredSizeFollowsUnevenEntriesInMemoryAndInFiles() {
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 1; index <= 60; index++) {
      byte[] payload = new byte[index % 10 == 1 ? 3000 : 100];
      entries.add(new LogEntry(1, index, new LogEntry.Command(payload)));
      log.append(null, List.of(entries.getLast()), () -> {});
      fixture.runBackgroundWork();
    }

    assertMeasuredSizes(log, entries);
    fixture.restartProcess();
    assertMeasuredSizes(fixture.getGroup(SHARD), entries);
  }

  private static void assertMeasuredSizes(GroupLog groupLog, List<LogEntry> entries) {
    for (int fromIndex = 1; fromIndex <= entries.size(); fromIndex++) {
      long payloadByteCount = 0;
      for (int toIndex = fromIndex; toIndex <= entries.size(); toIndex++) {
        payloadByteCount += ((LogEntry.Command) entries.get(toIndex - 1).payload()).bytes().length;
        long maxHeaderByteCount = 32L * (toIndex - fromIndex + 1);
        assertThat(groupLog.measureByteCount(fromIndex, toIndex))
            .isBetween(payloadByteCount, payloadByteCount + maxHeaderByteCount);
      }
    }
  }
}
