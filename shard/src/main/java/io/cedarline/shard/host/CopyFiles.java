package io.cedarline.shard.host;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.search.index.SearchIndexId;
import io.cedarline.shard.task.ReplicaContext;
import io.cedarline.shard.view.IndexCatalog;
import io.cedarline.shard.view.ReplicaViews;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.document.DocumentStore;
import io.cedarline.storage.document.StoreSnapshot;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * The files of a replica copy: {@code store/} holds the range at one log index, and {@code
 * search-<generation>/} a commit of each search index. A copy never enters the write path, so it
 * cannot cause an event.
 */
final class CopyFiles {
  private static final String STORE_DIRECTORY = "store";
  private static final String SEARCH_DIRECTORY_PREFIX = "search-";

  private CopyFiles() {}

  /** Call on the replica's event loop. Yields the log index of the exported store. */
  static CompletableFuture<Long> export(
      ReplicaContext context, ReplicaViews views, Path directory) {
    long logIndex = context.getState().appliedIndex();
    StoreSnapshot snapshot = context.store().openSnapshot();
    CompletableFuture<Void> storeExport =
        CompletableFuture.runAsync(
            () -> {
              try (snapshot) {
                snapshot.exportRange(context.getShardId(), directory.resolve(STORE_DIRECTORY));
              }
            },
            context.runtime().getExecutor(WorkerPool.BACKGROUND));
    CompletableFuture<?> searchExport =
        views.exportIndices(generation -> directory.resolve(SEARCH_DIRECTORY_PREFIX + generation));
    return CompletableFuture.allOf(storeExport, searchExport).thenApply(_ -> logIndex);
  }

  /** Blocks. */
  static void install(
      ShardId shardId, Path directory, Disk disk, DocumentStore store, IndexCatalog catalog) {
    store.ingestRange(shardId, directory.resolve(STORE_DIRECTORY));
    for (Path entry : disk.list(directory)) {
      String name = entry.getFileName().toString();
      if (name.startsWith(SEARCH_DIRECTORY_PREFIX)) {
        int generation = Integer.parseInt(name.substring(SEARCH_DIRECTORY_PREFIX.length()));
        catalog.install(new SearchIndexId(shardId, generation), entry);
      }
    }
  }
}
