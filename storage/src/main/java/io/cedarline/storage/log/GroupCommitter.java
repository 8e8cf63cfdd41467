package io.cedarline.storage.log;

import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.log.GroupRegistry.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders all changes of a log store, and makes them durable in batches. The records that arrive
 * during one fsync share the next. Checkpoints run beside that, and free the write-ahead log.
 *
 * <p>A checkpoint also makes the batches before it durable. So a batch that does not fit into the
 * write-ahead log waits for one, and is never written as a frame if that covers it.
 *
 * <p>The registry and all fields are guarded by {@code this}, which is never held during I/O.
 */
final class GroupCommitter {
  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration ERASURE_RETRY_DELAY = Duration.ofMillis(100);

  /** Belongs to the log thread once it is no longer the open batch. */
  private static final class Batch {
    final long sequence;
    final long startNanos;
    final List<LogRecord> records = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    final List<Segment> releasedSegments = new ArrayList<>();
    long byteCount;
    boolean hasVoteOrEntry;

    Batch(long sequence, long startNanos) {
      this.startNanos = startNanos;
      this.sequence = sequence;
    }
  }

  private enum WriterState {
    IDLE,
    WRITING,
    WAITING_FOR_CHECKPOINT
  }

  private final GroupRegistry registry;
  private final WriteAheadLog wal;
  private final RestartMarker.Writer marker;
  private final Checkpointer checkpointer;
  private final LogExecutors executors;
  private final long walBytes;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private @Nullable Batch openBatch;
  private WriterState writerState = WriterState.IDLE;
  private long lastSequence;
  private long checkpointSequence;
  private boolean checkpointRunning;
  private long uncheckpointedBytes;
  private volatile boolean overloaded;

  /** Continues after the batch {@code sequence}, which a durable checkpoint must cover. */
  GroupCommitter(
      GroupRegistry registry,
      long sequence,
      WriteAheadLog wal,
      RestartMarker.Writer marker,
      Checkpointer checkpointer,
      LogExecutors executors) {
    this.registry = registry;
    this.wal = wal;
    this.marker = marker;
    this.checkpointer = checkpointer;
    this.executors = executors;
    walBytes = checkpointer.options().walBytes();
    lastSequence = sequence;
    checkpointSequence = sequence;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  synchronized Duration measureSyncDelay() {
    Batch oldest = batches.peek();
    return oldest == null
        ? Duration.ZERO
        : Duration.ofNanos(executors.getNanoTime() - oldest.startNanos);
  }

  synchronized boolean isWalNearlyFull() {
    return uncheckpointedBytes >= walBytes * 7 / 8;
  }

  /** Runs {@code action} atomically with respect to all changes. It may submit one. */
  synchronized <T> T callWithRegistry(Function<GroupRegistry, T> action) {
    return action.apply(registry);
  }

  /** Submits a change of {@code group}, unless that was deleted or replaced. */
  synchronized void submitChange(GroupState group, LogRecord record, Runnable onDurable) {
    group.requireWritable();
    submit(record, _ -> onDurable.run());
  }

  /** Applies {@code record}. Once it is durable, {@code onDurable} gets the groups it created. */
  synchronized void submit(LogRecord record, Consumer<List<GroupState>> onDurable) {
    List<GroupState> createdGroups = registry.apply(record);
    Batch batch = getOpenBatch();
    batch.records.add(record);
    batch.hasVoteOrEntry |=
        record instanceof LogRecord.Append append
            && (append.hardState() != null || !append.entries().isEmpty());
    batch.callbacks.add(() -> onDurable.accept(createdGroups));
    batch.releasedSegments.addAll(registry.getSegmentTable().takeReleasedSegments());
    long byteCount = record.estimateByteCount();
    batch.byteCount += byteCount;
    addUncheckpointedBytes(byteCount);
  }

  /** Drops references to {@code segments}. Their files outlive the changes submitted so far. */
  synchronized void releaseSegments(List<Segment> segments) {
    segments.forEach(registry.getSegmentTable()::release);
    getOpenBatch().releasedSegments.addAll(registry.getSegmentTable().takeReleasedSegments());
  }

  /** Completes once the write-ahead log holds none of the changes that were submitted so far. */
  synchronized CompletableFuture<Void> eraseWrittenFrames() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    scheduleErasure(getOpenBatch().sequence, 0, result);
    return result;
  }

  /** Each step is the callback of a batch, so it owns the file, and delays commits only briefly. */
  private synchronized void scheduleErasure(
      long sequence, long offset, CompletableFuture<Void> result) {
    if (offset >= walBytes) {
      // The deletions of released segments precede this task.
      executors.executeOnCheckpointThread(() -> result.complete(null));
    } else if (checkpointSequence < sequence) {
      startCheckpoint();
      executors.scheduleOnCheckpointThread(
          ERASURE_RETRY_DELAY, () -> scheduleErasure(sequence, offset, result));
    } else {
      getOpenBatch()
          .callbacks
          .add(
              () -> {
                wal.eraseStaleFrames(offset, getCheckpointSequence());
                scheduleErasure(sequence, offset + WriteAheadLog.SCAN_BUFFER_BYTES, result);
              });
    }
  }

  private Batch getOpenBatch() {
    Batch batch = openBatch;
    if (batch == null || batch.byteCount >= walBytes / 16) {
      batch = new Batch(++lastSequence, executors.getNanoTime());
      openBatch = batch;
      batches.add(batch);
      addUncheckpointedBytes(WriteAheadLog.SECTOR_BYTES);
      if (writerState == WriterState.IDLE) {
        startWriter();
      }
    }
    return batch;
  }

  private void addUncheckpointedBytes(long byteCount) {
    uncheckpointedBytes += byteCount;
    overloaded = uncheckpointedBytes >= walBytes * 3 / 4;
    if (uncheckpointedBytes >= walBytes / 4) {
      startCheckpoint();
    }
  }

  private void startWriter() {
    writerState = WriterState.WRITING;
    executors.execute(WorkerPool.LOG, this::writeBatches);
  }

  private void writeBatches() {
    for (Batch batch = closeNextBatch(); batch != null; batch = closeNextBatch()) {
      long coveredSequence = getCheckpointSequence();
      if (batch.sequence <= coveredSequence || tryAppend(batch, coveredSequence)) {
        completeBatch(batch);
      } else if (tryWaitForCheckpoint(coveredSequence)) {
        return;
      }
    }
  }

  private boolean tryAppend(Batch batch, long coveredSequence) {
    return executors.measureSync(
        () -> wal.tryAppend(batch.sequence, batch.records, coveredSequence));
  }

  private synchronized @Nullable Batch closeNextBatch() {
    if (batches.isEmpty() || executors.isStopped()) {
      writerState = WriterState.IDLE;
      return null;
    }
    if (batches.size() == 1) {
      openBatch = null;
    }
    return batches.element();
  }

  private synchronized long getCheckpointSequence() {
    return checkpointSequence;
  }

  /** Suspends the writer, unless a checkpoint has finished since {@code coveredSequence}. */
  private synchronized boolean tryWaitForCheckpoint(long coveredSequence) {
    if (checkpointSequence != coveredSequence) {
      return false;
    }
    writerState = WriterState.WAITING_FOR_CHECKPOINT;
    startCheckpoint();
    return true;
  }

  private void completeBatch(Batch batch) {
    if (batch.hasVoteOrEntry) {
      marker.recordLatestRun();
    }
    marker.write(batch.sequence);
    synchronized (this) {
      batches.remove();
    }
    if (!batch.releasedSegments.isEmpty()) {
      executors.executeOnCheckpointThread(() -> batch.releasedSegments.forEach(Segment::delete));
    }
    batch.callbacks.forEach(Runnable::run);
  }

  private void startCheckpoint() {
    if (!checkpointRunning) {
      checkpointRunning = true;
      executors.executeOnCheckpointThread(this::runCheckpoint);
    }
  }

  private void runCheckpoint() {
    Snapshot snapshot;
    long snapshotBytes;
    synchronized (this) {
      openBatch = null;
      snapshot = registry.captureSnapshot(lastSequence);
      snapshotBytes = uncheckpointedBytes;
    }
    try {
      checkpointer.writeCheckpoint(snapshot);
    } catch (DiskFullException _) {
      // Trims still commit in the preallocated write-ahead log, and their deletions free space.
      executors.scheduleOnCheckpointThread(FULL_DISK_RETRY_DELAY, this::runCheckpoint);
      return;
    }
    synchronized (this) {
      checkpointRunning = false;
      checkpointSequence = snapshot.sequence();
      addUncheckpointedBytes(-snapshotBytes);
      if (writerState == WriterState.WAITING_FOR_CHECKPOINT) {
        startWriter();
      }
    }
  }

  /** Closes the files. The executors must have stopped. */
  void closeFiles() {
    wal.close();
    marker.close();
  }
}
