package io.cedarline.shardhost.write;

import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.shard.task.TaskScope;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Builds schemas on a worker and keeps them reachable, so that {@link IndexSchema#of} finds them
 * when the event loop, which all indices share, evaluates a write. The loop owns an instance.
 */
public final class SchemaLoader {
  private record Loaded(List<IndexDefinition> definitions, List<IndexSchema> schemas) {}

  private final TaskScope scope;

  /** The schemas of all idle indices need not fit the heap. */
  private SoftReference<Loaded> loaded = new SoftReference<>(new Loaded(List.of(), List.of()));

  public SchemaLoader(TaskScope scope) {
    this.scope = scope;
  }

  public boolean hasLoaded(List<IndexDefinition> definitions) {
    Loaded current = loaded.get();
    return current != null && current.definitions.equals(definitions);
  }

  /** Completes on the event loop. After a failure, the evaluation repeats and reports it. */
  public CompletableFuture<Void> loadSchemas(List<IndexDefinition> definitions) {
    return scope
        .supplyAsync(WorkerPool.PREFETCH, () -> definitions.stream().map(IndexSchema::of).toList())
        .exceptionally(_ -> List.of())
        .thenAccept(schemas -> loaded = new SoftReference<>(new Loaded(definitions, schemas)));
  }
}
