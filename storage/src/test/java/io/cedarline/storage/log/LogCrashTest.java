package io.cedarline.storage.log;

import static io.cedarline.storage.log.LogFixture.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.runtime.ThreadedRuntime;
import io.cedarline.raft.HardState;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.disk.SimulatedCrashError;
import io.cedarline.storage.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes the store during random workloads, and compares what it recovers with a model. */
final class LogCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("cedarline.seedCount", 150);

  /** One store and its model over any number of crashes. */
  private static final class Scenario {
    final LogFixture fixture;
    final RandomGenerator random;
    final RandomWorkload workload;
    boolean markerIntact;

    Scenario(long seed) {
      fixture = new LogFixture(seed);
      random = fixture.scheduler.createRandom();
      workload = new RandomWorkload(fixture.scheduler.createRandom());
    }

    void recover() {
      verifyStore(fixture.openStore());
      fixture.runtime.setFatalErrorHandler(
          (_, cause) -> assertThat(cause).hasMessageContaining("fsync"));
    }

    void verifyStore(LogStore store) {
      if (markerIntact) {
        assertThat(store.getDiskStatus()).isEqualTo(DiskStatus.CURRENT);
      } else {
        assertThat(store.getDiskStatus()).isNotEqualTo(DiskStatus.CURRENT);
      }
      workload.verifyRecovery(store);
      markerIntact = true;
    }

    /** Recovers, then runs {@code stepCount} steps or until an injected fault ends the process. */
    void runProcess(int stepCount) {
      try {
        recover();
        for (int step = 0; step < stepCount && !fixture.runtime.isCrashed(); step++) {
          workload.runStep();
          fixture.scheduler.runFor(Duration.ofNanos(random.nextInt(700_000)));
        }
      } catch (SimulatedCrashError _) {
        // The caller ends the process.
      }
    }

    /**
     * With the marker kept, a power loss also checks that the marker is never ahead of the disk.
     */
    void crash(boolean losesPower) {
      fixture.killProcess();
      if (losesPower) {
        fixture.disk.losePower();
      }
    }
  }

  static List<Long> listSeeds() {
    return LongStream.range(0, SEED_COUNT).boxed().toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerLossAtEveryOperationKeepsAcknowledgedChanges(long seed) {
    Scenario complete = new Scenario(seed);
    complete.runProcess(150);
    long operationCount = complete.fixture.disk.getOperationCount();
    assertThat(operationCount).isGreaterThan(150);

    for (long crashPoint = 0; crashPoint <= operationCount; crashPoint++) {
      Scenario scenario = new Scenario(seed);
      scenario.fixture.disk.crashAfterOperations(crashPoint);
      scenario.runProcess(150);
      scenario.crash(true);
      scenario.markerIntact = scenario.fixture.markerDisk.exists(LogFixture.MARKER);
      scenario.recover();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatedCrashesAndFailedSyncsKeepAcknowledgedChanges(long seed) {
    Scenario scenario = new Scenario(seed);
    LogFixture fixture = scenario.fixture;
    RandomGenerator random = scenario.random;
    scenario.runProcess(50);
    for (int round = 0; round < 12; round++) {
      scenario.crash(random.nextBoolean());
      fixture.options =
          new LogStoreOptions(
              8192L << random.nextInt(4), 512L << random.nextInt(6), 256, random.nextInt(4000), 0);
      if (random.nextInt(5) == 0) {
        fixture.markerDisk = new SimulatedDisk(random);
        scenario.markerIntact = false;
        scenario.runProcess(random.nextInt(100));
      } else if (random.nextInt(4) == 0) {
        runUntilSyncFails(scenario);
      } else {
        // Small counts crash the recovery itself.
        fixture.disk.crashAfterOperations(random.nextInt(random.nextBoolean() ? 40 : 300));
        scenario.runProcess(200);
      }
    }
    scenario.crash(true);
    scenario.recover();

    fixture.store.getGroups().keySet().forEach(fixture.store::deleteGroup);
    fixture.runBackgroundWork();
    assertThat(fixture.disk.list(LogFixture.SEGMENTS)).isEmpty();
  }

  private static void runUntilSyncFails(Scenario scenario) {
    scenario.runProcess(scenario.random.nextInt(60));
    scenario.fixture.disk.failNextForce();
    try {
      while (!scenario.fixture.runtime.isCrashed()) {
        scenario.workload.runStep();
        scenario.fixture.scheduler.runFor(Duration.ofNanos(300_000));
      }
    } catch (RuntimeException e) {
      // The fsync belonged to an export, which fails alone.
      assertThat(e).hasCauseInstanceOf(UncheckedIOException.class).hasMessageContaining("export");
    }
  }

  /** Recovery must not act on a manifest that the killed process renamed but did not sync. */
  @Test
  void powerLossDuringRecoveryFromAKilledCheckpointLosesNoSegment() {
    for (int trial = 0; trial < 1000; trial++) {
      LogFixture fixture = new LogFixture(trial);
      fixture.openStore();
      GroupLog log = fixture.createGroup(SHARD);
      fixture.appendEntries(log, 15);
      fixture.scheduler.runFor(Duration.ofMillis(10));
      // This entry is too large for a frame, so only a checkpoint makes the deletion durable.
      LogFixture.submitEntry(log, 40_000);
      fixture.store.deleteGroup(SHARD);
      fixture.disk.crashAfterOperations(trial % 8);
      runUntilCrash(fixture::runBackgroundWork);
      fixture.killProcess();
      fixture.disk.crashAfterOperations(trial / 8 % 8);
      runUntilCrash(fixture::openStore);
      fixture.disk.losePower();

      assertThat(GroupModel.readAll(fixture.restartProcess()).values())
          .allSatisfy(group -> assertThat(group.entries()).hasSize(15));
    }
  }

  private static void runUntilCrash(Runnable action) {
    assertThatThrownBy(action::run).isInstanceOf(SimulatedCrashError.class);
  }

  @Test
  void installationSyncsFilesThatTheReceiverOnlyWrote() {
    for (long seed = 0; seed < 10; seed++) {
      LogFixture fixture = new LogFixture(seed);
      fixture.openStore();
      GroupLog log = fixture.createGroup(SHARD);
      fixture.appendEntries(log, 50);
      GroupModel expected = GroupModel.read(log);
      Path exported = Path.of("/data/export");
      Path received = Path.of("/data/received");
      fixture.scheduler.awaitResult(log.export(50, exported));
      fixture.disk.createDirectories(received);
      for (Path path : fixture.disk.list(exported)) {
        try (DiskFile source = fixture.disk.open(path);
            DiskFile target = fixture.disk.create(received.resolve(path.getFileName()))) {
          target.write(0, ByteBuffer.wrap(source.read(0, (int) source.getSize())));
        }
      }

      fixture.scheduler.awaitResult(
          fixture.store.installGroup(SHARD, LogFixture.REPLICA, HardState.INITIAL, received));
      fixture.disk.losePower();

      assertThat(GroupModel.readAll(fixture.restartProcess()).get(SHARD)).isEqualTo(expected);
    }
  }

  /** Real threads interleave checkpoints with appends at every disk operation. */
  @Test
  void powerLossWithRealThreadsKeepsAcknowledgedChanges() {
    for (long seed = 0; seed < SEED_COUNT / 5; seed++) {
      Scenario scenario = new Scenario(seed);
      for (int round = 0; round < 5; round++) {
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        try (ThreadedRuntime runtime = new ThreadedRuntime(2, (_, cause) -> failures.add(cause))) {
          scenario.verifyStore(scenario.fixture.openStore(runtime));
          scenario.fixture.disk.crashAfterOperations(scenario.random.nextInt(500));
          for (int step = 0; step < 300 && failures.isEmpty(); step++) {
            scenario.workload.runStep();
            LockSupport.parkNanos(scenario.random.nextInt(4) * 10_000L);
          }
        }
        assertThat(failures).allMatch(SimulatedCrashError.class::isInstance);
        scenario.crash(true);
      }
    }
  }
}
