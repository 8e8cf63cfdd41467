package io.cedarline.shardhost.housekeeping;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest time by which this node expires documents. No other clock can verify a forward jump of
 * the {@link ClusterClock}, so a jump counts only once it is confirmed. A sole node also takes a
 * long stop for a jump. Thread-safe; {@code this} guards the state, and {@code jumpFile} the
 * writes.
 */
public final class ConfirmedClock {
  private static final Logger LOG = LoggerFactory.getLogger(ConfirmedClock.class);
  private static final int FORMAT_VERSION = 1;

  /** A sole node that starts within this time after the stored one needs no confirmation. */
  private static final Duration RESTART_TOLERANCE = Duration.ofMinutes(10);

  private static final Duration STORE_INTERVAL = Duration.ofMinutes(1);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** The clock's epoch milliseconds at monotonic time 0, with and without unconfirmed jumps. */
  record Reading(long origin, long confirmedOrigin) {
    boolean hasJump() {
      return origin > confirmedOrigin;
    }
  }

  private final ClusterClock clock;
  private final Path directory;
  private final Executor executor;
  private final BooleanSupplier hasIndices;

  /** The time that counts if this node starts alone, or its peers leave before any answers. */
  private final AtomicFile<Long> soleFile;

  /** The confirmed time. The file exists only while a jump is unconfirmed. */
  private final AtomicFile<Long> jumpFile;

  private Reading reading;

  /** Whether {@link #reading} follows the first comparison in which a majority agreed. */
  private boolean wasCompared;

  /**
   * Whether this process has been the only node of a cluster with indices, and thus a majority. The
   * first node of a bootstrap has no indices.
   */
  private boolean wasSoleMajority;

  /** The last confirmed origin that was also a majority's. It outlasts an agreement on a jump. */
  private OptionalLong agreedOrigin = OptionalLong.empty();

  private int acceptedAdvanceCount;

  /** {@link ClusterClock#getMajorityOrigin} at the last reading. */
  private long majorityOrigin = Long.MIN_VALUE;

  /**
   * The confirmed origin before a backward step that no majority has agreed on, or {@link
   * Long#MIN_VALUE}. A return to it is no jump.
   */
  private long originBeforeBackwardStep = Long.MIN_VALUE;

  /**
   * The origin that {@link #jumpFile} gave at the start, which lags by the time since its write.
   */
  private final long restoredOrigin;

  /** Limits the confirmed origin once this is the only node. */
  private long soleOrigin;

  // The loop of storePeriodically owns these two.
  private long storedMillis;
  private boolean isJumpStored;

  /** Reads its files in {@code directory}, and writes nothing. */
  public ConfirmedClock(
      ClusterClock clock,
      Disk disk,
      Path directory,
      Executor executor,
      BooleanSupplier hasIndices) {
    this.hasIndices = hasIndices;
    this.clock = clock;
    this.directory = directory;
    this.executor = executor;
    soleFile = createFile(disk, directory.resolve("confirmed-time"));
    jumpFile = createFile(disk, directory.resolve("time-before-jump"));
    long origin = readOrigin();
    restoredOrigin = readStoredLimit(jumpFile, origin, Duration.ZERO);
    reading = new Reading(origin, Math.min(origin, restoredOrigin));
    soleOrigin = readStoredLimit(soleFile, origin, RESTART_TOLERANCE);
    isJumpStored = jumpFile.exists();
  }

  private static AtomicFile<Long> createFile(Disk disk, Path path) {
    return new AtomicFile<>(disk, path, FORMAT_VERSION, Codec.ofJson(Long.class));
  }

  /** Returns the stored origin if it is too far behind {@code origin}, and otherwise no limit. */
  private long readStoredLimit(AtomicFile<Long> file, long origin, Duration tolerance) {
    if (!file.exists()) {
      return Long.MAX_VALUE;
    }
    long storedOrigin = readStoredMillis(file) - clock.getMonotonicMillis();
    return origin - storedOrigin > tolerance.toMillis() ? storedOrigin : Long.MAX_VALUE;
  }

  private static long readStoredMillis(AtomicFile<Long> file) {
    try {
      return file.read();
    } catch (CorruptDataException e) {
      LOG.warn("[{}] is damaged, so expiry waits for a confirmation of the clock", file.path(), e);
      return 0;
    }
  }

  /**
   * Repeats a reading that a pause of the process has divided, which would look like a jump. Until
   * the first agreement, it omits an advance beyond the wall clock that no majority has verified,
   * which would hide a later step of the wall clock.
   */
  private long readOrigin() {
    while (true) {
      long monotonicMillis = clock.getMonotonicMillis();
      long wallOrigin = clock.getWallMillis() - monotonicMillis;
      long origin = clock.getEpochMillis() - monotonicMillis;
      if (clock.getMonotonicMillis() - monotonicMillis < CHECK_INTERVAL.toMillis()) {
        return wasCompared || clock.isAgreed(origin) ? origin : Math.min(origin, wallOrigin);
      }
    }
  }

  /** Reads the clock within the lock, because a stale origin would look like a backward step. */
  synchronized Reading readClock() {
    boolean isStarting = !wasCompared;
    wasCompared = clock.hasEverAgreed();
    long origin = readOrigin();
    int nodeCount = clock.countClocks();
    long formerMajorityOrigin = majorityOrigin;
    majorityOrigin = clock.getMajorityOrigin();
    // The majority can reach this node's time through a step that only a peer has seen.
    if (isStarting && majorityOrigin > formerMajorityOrigin + ClusterClock.TOLERANCE_MILLIS) {
      acceptedAdvanceCount++;
    }
    // The first majority overrules a clock that started slow or stepped back, which is no jump.
    boolean acceptsChange =
        nodeCount == 0
            || (isStarting && !wasSoleMajority && !reading.hasJump() && !clock.hasSteppedForward());
    long confirmedOrigin = acceptsChange ? origin : reading.confirmedOrigin;
    if (origin - reading.origin > ClusterClock.TOLERANCE_MILLIS) {
      boolean undoesBackwardStep = nodeCount > 1 && originBeforeBackwardStep > confirmedOrigin;
      if (undoesBackwardStep) {
        confirmedOrigin = originBeforeBackwardStep;
      }
      if (acceptsChange || undoesBackwardStep) {
        acceptedAdvanceCount++;
      }
    }
    trackBackwardStep(origin, nodeCount);
    if (nodeCount == 1) {
      confirmedOrigin = Math.min(confirmedOrigin, soleOrigin);
      soleOrigin = Long.MAX_VALUE;
    } else {
      soleOrigin = clock.findMaxUndisputedOrigin().orElse(soleOrigin);
    }
    boolean isJump = origin - confirmedOrigin > ClusterClock.TOLERANCE_MILLIS;
    reading = new Reading(origin, isJump ? confirmedOrigin : origin);
    boolean isSoleMajority = nodeCount == 1 && hasIndices.getAsBoolean();
    wasSoleMajority |= isSoleMajority;
    if (isSoleMajority || clock.isAgreed(reading.confirmedOrigin)) {
      agreedOrigin = OptionalLong.of(reading.confirmedOrigin);
    }
    return reading;
  }

  /** Returns whether this process has seen a majority at the confirmed time of {@code current}. */
  synchronized boolean wasAgreed(Reading current) {
    return agreedOrigin.stream()
        .anyMatch(origin -> ClusterClock.isWithinTolerance(origin, current.confirmedOrigin));
  }

  /** Returns whether the confirmed time of {@code current} continues a majority's last time. */
  synchronized boolean isAgreed(Reading current) {
    return clock.isAgreed(current.confirmedOrigin)
        || (wasSoleMajority && !current.hasJump() && wasAgreed(current));
  }

  /** Call before {@code origin} replaces that of {@link #reading}. */
  private void trackBackwardStep(long origin, int nodeCount) {
    long formerOrigin = Math.max(originBeforeBackwardStep, reading.confirmedOrigin);
    boolean isUnverified =
        nodeCount > 1
            && formerOrigin - origin > ClusterClock.TOLERANCE_MILLIS
            && !clock.isAgreed(origin);
    originBeforeBackwardStep = isUnverified ? formerOrigin : Long.MIN_VALUE;
  }

  /** Returns how often this node has exempted an advance, which the peers may know as a jump. */
  synchronized int getAcceptedAdvanceCount() {
    return acceptedAdvanceCount;
  }

  /** Returns by how much the clock is ahead of the confirmed time, or zero. */
  public Duration measureUnconfirmedJump() {
    Reading current = readClock();
    return Duration.ofMillis(current.origin - current.confirmedOrigin);
  }

  /** Returns the time without its unconfirmed jumps. */
  public long getEpochMillis() {
    return readClock().confirmedOrigin + clock.getMonotonicMillis();
  }

  /** Treats the time beyond {@code maxOrigin} as a jump, which another node has seen. */
  synchronized void adoptJump(long maxOrigin) {
    Reading current = readClock();
    reading = new Reading(current.origin, Math.min(current.confirmedOrigin, maxOrigin));
    originBeforeBackwardStep = Math.min(originBeforeBackwardStep, maxOrigin);
  }

  /** Replaces a confirmed time from before this start by that of a peer which kept running. */
  synchronized void replaceRestoredOrigin(long peerOrigin) {
    Reading current = readClock();
    if (current.confirmedOrigin == restoredOrigin) {
      reading = new Reading(current.origin, Math.min(current.origin, peerOrigin));
    }
  }

  /** Accepts the time of {@code confirmed}, and completes once that is durable. */
  CompletableFuture<Void> confirmReading(Reading confirmed) {
    synchronized (this) {
      reading = new Reading(confirmed.origin, confirmed.origin);
      originBeforeBackwardStep = Long.MIN_VALUE;
    }
    return storeTime();
  }

  /** Call once; it reschedules itself. */
  public void storePeriodically(EventLoop loop) {
    boolean hasJump = readClock().hasJump();
    long epochMillis = getEpochMillis();
    boolean isDue =
        (hasJump || needsSoleFile())
            && Math.abs(epochMillis - storedMillis) >= STORE_INTERVAL.toMillis();
    if (isDue || hasJump != isJumpStored) {
      storedMillis = epochMillis;
      isJumpStored = hasJump;
      storeTime()
          .exceptionally(
              failure -> {
                LOG.warn("cannot store the time in [{}]: {}", directory, failure.getMessage());
                return null;
              });
    }
    loop.schedule(CHECK_INTERVAL, () -> storePeriodically(loop));
  }

  private synchronized boolean needsSoleFile() {
    return clock.countClocks() == 1 || soleOrigin < reading.confirmedOrigin;
  }

  private synchronized long getSoleMillis() {
    return Math.min(readClock().confirmedOrigin, soleOrigin) + clock.getMonotonicMillis();
  }

  private CompletableFuture<Void> storeTime() {
    return CompletableFuture.runAsync(
        () -> {
          synchronized (jumpFile) {
            if (readClock().hasJump()) {
              jumpFile.write(getEpochMillis());
            } else if (jumpFile.exists()) {
              jumpFile.disk().delete(jumpFile.path());
              jumpFile.disk().syncDirectory(directory);
            }
            if (needsSoleFile()) {
              soleFile.write(getSoleMillis());
            }
          }
        },
        executor);
  }
}
