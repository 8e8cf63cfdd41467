package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The document stores of a node's replicas. The child of a split starts with hard links to the
 * files of its nearest ancestor, whose store is deleted once no hosted shard needs it.
 *
 * <p>Thread-safe, but calls for overlapping shards must not run at the same time. They block, and
 * hold no lock that another replica needs, except that siblings fork one after the other.
 */
public final class DocumentStores implements AutoCloseable {
  private final Disk disk;
  private final Path root;
  private final Function<Path, DocumentStore> opener;
  private final AtomicLong lastDirectoryNumber = new AtomicLong();
  private final Map<ShardId, StoreDirectory> directories = new ConcurrentSkipListMap<>();

  /** Disjoint shards that have a replica, or get one when a split completes. Guarded by this. */
  private final Set<ShardId> hostedShards = new TreeSet<>();

  /** {@code opener} opens the store in a directory, or creates one if the directory is empty. */
  public DocumentStores(Disk disk, Path root, Function<Path, DocumentStore> opener) {
    this.disk = disk;
    this.root = root;
    this.opener = opener;
    disk.createDirectories(root);
    // A killed process may have renamed a directory without syncing the new name.
    disk.syncDirectory(root);
    for (Path path : disk.list(root)) {
      if (StoreDirectory.isTemporary(path)) {
        disk.deleteRecursively(path);
      }
      StoreDirectory.Name.parse(path)
          .ifPresent(
              name -> {
                lastDirectoryNumber.accumulateAndGet(name.number(), Math::max);
                directories.put(name.shard(), new StoreDirectory(disk, path, opener));
              });
    }
  }

  /**
   * Deletes the stores that the children of a split have replaced, and returns the shards of the
   * stores that belong neither to one of {@code shards} nor to an ancestor. Call it at start-up.
   */
  public List<ShardId> recover(List<ShardId> shards) {
    synchronized (this) {
      hostedShards.addAll(shards);
    }
    shards.forEach(this::deleteUnusedAncestors);
    return listShards().stream().filter(stored -> !isUsed(stored)).toList();
  }

  /**
   * Returns the store of {@code shard}, which stays open until it is deleted. A new store has the
   * whole content of the nearest ancestor's, or is empty if there is none.
   */
  public DocumentStore open(ShardId shard) {
    setHosted(shard, true);
    Optional<ShardId> sourceShard = findSource(shard);
    StoreDirectory source = sourceShard.map(directories::get).orElse(null);
    if (source != null) {
      source.closeIfFailed(() -> allocatePath(sourceShard.orElseThrow()));
    }
    StoreDirectory directory = directories.get(shard);
    if (directory == null) {
      directory = create(shard, source == null ? disk::createDirectories : source::exportTo);
    }
    return directory.open();
  }

  /**
   * Deletes the stores of ancestors of {@code shard} that no child needs any more. This is no part
   * of {@link #open}, for which a split holds writes, and it may run beside any other call.
   */
  public void deleteUnusedAncestors(ShardId shard) {
    deleteUnusedStores(stored -> stored.isAncestorOf(shard));
  }

  /**
   * Durably replaces the stores in the range of {@code shard} with the output of {@link
   * DocumentStore#exportTo}, which must be durable. {@code export} is unchanged.
   */
  public void install(ShardId shard, Path export) {
    delete(shard);
    setHosted(shard, true);
    create(
        shard,
        target -> {
          disk.createDirectories(target);
          disk.list(export)
              .forEach(file -> disk.createLink(target.resolve(file.getFileName()), file));
          disk.syncDirectory(target);
          try (DocumentStore store = opener.apply(target)) {
            store.verifyChecksums();
          }
        });
  }

  /** Durably deletes the stores in the range of {@code shard}, without writing to any file. */
  public void delete(ShardId shard) {
    setHosted(shard, false);
    deleteUnusedStores(shard::overlaps);
  }

  /** Returns the shards that have a store, in order. */
  public List<ShardId> listShards() {
    return List.copyOf(directories.keySet());
  }

  /** Returns whether any open store is overloaded. Does not block. */
  public boolean isOverloaded() {
    return directories.values().stream().anyMatch(StoreDirectory::isOverloaded);
  }

  /** Flushes every open store, except those that are damaged or find the disk full. */
  public void flushAll() {
    directories.values().forEach(StoreDirectory::tryFlush);
  }

  /** Atomically adds a store, whose directory {@code builder} creates at the given path. */
  StoreDirectory create(ShardId shard, Consumer<Path> builder) {
    StoreDirectory directory = new StoreDirectory(disk, allocatePath(shard), opener);
    directory.build(builder);
    directories.put(shard, directory);
    disk.syncDirectory(root);
    return directory;
  }

  private Path allocatePath(ShardId shard) {
    return new StoreDirectory.Name(shard, lastDirectoryNumber.incrementAndGet()).resolveIn(root);
  }

  private synchronized void setHosted(ShardId shard, boolean hosted) {
    // A call for a descendant shows that its ancestor has split, so the siblings are hosted too.
    for (ShardId overlapping : hostedShards.stream().filter(shard::overlaps).toList()) {
      hostedShards.remove(overlapping);
      if (overlapping.isAncestorOf(shard)) {
        hostedShards.addAll(overlapping.getChildren());
        setHosted(shard, false);
      }
    }
    if (hosted) {
      hostedShards.add(shard);
    }
  }

  /** Returns {@code shard} if it has a store, or else its nearest ancestor that has one. */
  private Optional<ShardId> findSource(ShardId shard) {
    return directories.containsKey(shard)
        ? Optional.of(shard)
        : directories.keySet().stream()
            .filter(stored -> stored.isAncestorOf(shard))
            .min(Comparator.comparingLong(stored -> stored.range().size()));
  }

  private synchronized boolean isUsed(ShardId stored) {
    return hostedShards.stream()
        .anyMatch(
            hosted -> hosted.overlaps(stored) && findSource(hosted).equals(Optional.of(stored)));
  }

  private void deleteUnusedStores(Predicate<ShardId> filter) {
    directories.forEach(
        (stored, directory) -> {
          if (filter.test(stored) && !isUsed(stored)) {
            // The store that replaces this one may have been created by another thread just now.
            disk.syncDirectory(root);
            directory.delete();
            directories.remove(stored, directory);
          }
        });
  }

  @Override
  public void close() {
    directories.values().forEach(StoreDirectory::close);
  }
}
