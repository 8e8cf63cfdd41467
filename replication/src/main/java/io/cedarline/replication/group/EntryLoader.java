package io.cedarline.replication.group;

import io.cedarline.common.runtime.Futures;
import io.cedarline.raft.LogEntry;
import io.cedarline.storage.log.GroupLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads log entries without blocking, by loading old ones off the loop. The loop owns it. */
final class EntryLoader {
  /** Enough for every follower of a large group and the apply position. */
  private static final int MAX_LOAD_COUNT = 8;

  /** A batch that is not read within this many ticks is dropped. */
  private static final int MAX_IDLE_TICKS = 20;

  private static final class Load {
    List<LogEntry> entries = List.of();
    int idleTicks;
  }

  private final GroupLog log;
  private final Executor readPool;
  private final Executor replicaLoop;
  private final Consumer<Throwable> failureHandler;

  /** By the index of the first entry. */
  private final SequencedMap<Long, Load> loads = new LinkedHashMap<>();

  /** {@code replicaLoop} must flush the replica after each task. */
  EntryLoader(
      GroupLog log, Executor readPool, Executor replicaLoop, Consumer<Throwable> failureHandler) {
    this.log = log;
    this.readPool = readPool;
    this.replicaLoop = replicaLoop;
    this.failureHandler = failureHandler;
  }

  /** Returns the entries, or an empty list while they load; the caller then asks again. */
  List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    List<LogEntry> cached = log.readCachedEntries(fromIndex, toIndex, maxBytes);
    if (!cached.isEmpty()) {
      return cached;
    }
    Load load = loads.get(fromIndex);
    if (load == null) {
      startLoad(fromIndex, toIndex, maxBytes);
      return List.of();
    }
    if (!load.entries.isEmpty()) {
      loads.remove(fromIndex);
    }
    return load.entries.subList(0, (int) Math.min(load.entries.size(), toIndex - fromIndex + 1));
  }

  private void startLoad(long fromIndex, long toIndex, int maxBytes) {
    if (loads.size() >= MAX_LOAD_COUNT) {
      return;
    }
    Load load = new Load();
    loads.put(fromIndex, load);
    CompletableFuture.supplyAsync(() -> log.readEntries(fromIndex, toIndex, maxBytes), readPool)
        .whenCompleteAsync(
            (entries, failure) -> {
              if (failure == null) {
                load.entries = entries;
              } else if (loads.remove(fromIndex, load) && fromIndex >= log.getFirstIndex()) {
                failureHandler.accept(Futures.unwrap(failure));
              }
            },
            replicaLoop);
  }

  /** Discards all loads, with any failure that they will have, because a suffix was replaced. */
  void invalidateLoads() {
    loads.clear();
  }

  void tick() {
    loads.values().removeIf(load -> !load.entries.isEmpty() && ++load.idleTicks > MAX_IDLE_TICKS);
  }
}
