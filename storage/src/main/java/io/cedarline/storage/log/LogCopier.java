package io.cedarline.storage.log;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.raft.HardState;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.log.GroupState.Slice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Exports a log to a directory, and installs such a directory. It holds segment files, and the file
 * {@code group} with the {@link LogRecord.Put} that describes them. Thread-safe.
 */
record LogCopier(
    LogDirectory store, LogStoreOptions options, GroupCommitter committer, LogExecutors executors) {
  private static final int FORMAT_VERSION = 1;
  private static final int VERIFICATION_BATCH_BYTES = 1 << 20;
  private static final Codec<LogRecord> CODEC = new Codec<>(LogRecord::write, LogRecord::read);

  /** A log prefix whose segments each hold a reference for the export. */
  private record Prefix(GroupImage image, List<Slice> slices) {}

  private AtomicFile<LogRecord> getDescriptorFile(Path directory) {
    return new AtomicFile<>(store.disk(), directory.resolve("group"), FORMAT_VERSION, CODEC);
  }

  /** A failed copy leaves the store intact, so it fails only its own future. */
  private <T> CompletableFuture<T> runInBackground(Consumer<CompletableFuture<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executors.execute(
        WorkerPool.BACKGROUND,
        () -> {
          try {
            task.accept(result);
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  CompletableFuture<Void> export(GroupState group, long lastIndex, Path directory) {
    Prefix prefix =
        committer.callWithRegistry(
            registry -> {
              group.requireWritable();
              GroupImage image = group.captureImage(lastIndex);
              image.segmentIds().forEach(registry.getSegmentTable()::retain);
              return new Prefix(image, group.listSlices(0, lastIndex));
            });
    return runInBackground(
        result -> {
          try {
            writeExport(prefix, directory);
          } finally {
            committer.releaseSegments(prefix.slices().stream().map(Slice::segment).toList());
          }
          result.complete(null);
        });
  }

  private void writeExport(Prefix prefix, Path directory) {
    store.disk().createDirectories(directory);
    List<SegmentInfo> infos =
        prefix.slices().stream().map(slice -> exportSlice(slice, directory)).toList();
    LogRecord.Put descriptor = new LogRecord.Put(prefix.image(), infos);
    verifyEntries(descriptor, directory);
    getDescriptorFile(directory).write(descriptor);
  }

  private SegmentInfo exportSlice(Slice slice, Path directory) {
    Segment segment = slice.segment();
    SegmentFile target = SegmentFile.locate(store.disk(), directory, segment.getId());
    // The output of an earlier attempt may be a link to a live file, which must not be overwritten.
    store.disk().delete(target.path());
    if (segment.isFinal() && segment.getFile().isPresent(segment.getInfo())) {
      store.disk().createLink(target.path(), segment.getFile().path());
      return segment.getInfo();
    }
    EntryCollector collector = new EntryCollector(slice.firstIndex(), Long.MAX_VALUE);
    segment.read(slice.lastIndex(), collector);
    SegmentInfo empty = SegmentInfo.createEmpty(segment.getId(), slice.firstIndex());
    return target
        .append(
            new SegmentFile.Content(empty, List.of()), collector.getEntries(), options.blockBytes())
        .info();
  }

  /** Reads every entry that the descriptor promises, and checks that each segment supplies one. */
  private void verifyEntries(LogRecord.Put descriptor, Path directory) {
    LogOutline outline = descriptor.image().outline();
    List<SegmentInfo> infos = descriptor.segments();
    long index = outline.getFirstIndex();
    for (int i = 0; i < infos.size(); i++) {
      SegmentInfo info = infos.get(i);
      long end = i + 1 < infos.size() ? infos.get(i + 1).firstIndex() - 1 : outline.getLastIndex();
      if (index < info.firstIndex() || index > end || end > info.lastIndex()) {
        throw new CorruptDataException(info + " in [" + directory + "] lacks index " + index);
      }
      while (index <= end) {
        EntryCollector collector = new EntryCollector(index, VERIFICATION_BATCH_BYTES);
        SegmentFile.locate(store.disk(), directory, info.id()).read(info, end, collector);
        index = collector.getNextIndex();
      }
    }
    if (index != outline.getLastIndex() + 1) {
      throw new CorruptDataException("no segment in [" + directory + "] holds index " + index);
    }
  }

  CompletableFuture<GroupState> install(
      ShardId shard, ReplicaId replica, HardState hardState, Path directory) {
    return runInBackground(
        result -> {
          if (!(getDescriptorFile(directory).read() instanceof LogRecord.Put source)
              || !source.image().shard().equals(shard)) {
            throw new CorruptDataException(
                "[" + directory + "] does not hold the log of shard [" + shard + "]");
          }
          verifyEntries(source, directory);
          List<SegmentInfo> linked = new ArrayList<>();
          try {
            source.segments().forEach(info -> linked.add(linkSegment(info, directory)));
            syncOrStop(() -> store.disk().syncDirectory(store.getSegmentsPath()));
            GroupImage image =
                new GroupImage(
                    shard,
                    replica,
                    hardState,
                    false,
                    source.image().outline(),
                    source.image().splits(),
                    linked.stream().map(SegmentInfo::id).toList());
            committer.submit(
                new LogRecord.Put(image, linked), groups -> result.complete(groups.getFirst()));
          } catch (RuntimeException e) {
            linked.forEach(info -> store.disk().delete(store.getSegmentFile(info.id()).path()));
            throw e;
          }
        });
  }

  /** A failed fsync is fatal here too, because a repeated installation would seem to succeed. */
  private void syncOrStop(Runnable sync) {
    try {
      sync.run();
    } catch (RuntimeException e) {
      executors.reportFailure(e);
      throw e;
    }
  }

  private SegmentInfo linkSegment(SegmentInfo info, Path directory) {
    Disk disk = store.disk();
    Path source = SegmentFile.locate(disk, directory, info.id()).path();
    try (DiskFile file = disk.open(source)) {
      syncOrStop(file::force);
    }
    long id = committer.callWithRegistry(registry -> registry.getSegmentTable().allocateId());
    disk.createLink(store.getSegmentFile(id).path(), source);
    return info.withId(id);
  }
}
