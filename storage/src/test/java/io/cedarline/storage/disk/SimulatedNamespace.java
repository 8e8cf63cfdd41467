package io.cedarline.storage.disk;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The cached and the durable directory tree. Guarded by its {@link SimulatedDisk}. */
final class SimulatedNamespace {
  static final class Directory implements SimulatedInode {
    private final Map<String, SimulatedInode> entries = new TreeMap<>();
    private final Map<String, SimulatedInode> durableEntries = new TreeMap<>();
  }

  private record Name(Directory directory, String text) {}

  /** Binds a name to an inode, or removes the name if the inode is null. */
  private record Binding(Name name, SimulatedInode inode) {
    void applyTo(Map<String, SimulatedInode> entries) {
      entries.compute(name.text, (_, _) -> inode);
    }
  }

  private final Directory root = new Directory();

  /** The operations that are not yet durable, oldest first. Each is atomic. */
  private List<List<Binding>> unsyncedOperations = new ArrayList<>();

  /** Returns the inode at {@code path}, or null. A null path, like "/", names the root. */
  SimulatedInode find(Path path) {
    if (path == null || path.getNameCount() == 0) {
      return root;
    }
    return find(path.getParent()) instanceof Directory parent
        ? parent.entries.get(path.getFileName().toString())
        : null;
  }

  <T extends SimulatedInode> T get(Path path, Class<T> type) {
    SimulatedInode inode = find(path);
    if (!type.isInstance(inode)) {
      throw new UncheckedIOException(new NoSuchFileException(String.valueOf(path)));
    }
    return type.cast(inode);
  }

  List<Path> list(Path directory) {
    return get(directory, Directory.class).entries.keySet().stream()
        .map(directory::resolve)
        .toList();
  }

  /** Returns every inode below {@code directory}, in the order of their paths. */
  Map<Path, SimulatedInode> listRecursively(Path directory) {
    Map<Path, SimulatedInode> inodes = new LinkedHashMap<>();
    for (Path path : list(directory)) {
      SimulatedInode inode = find(path);
      inodes.put(path, inode);
      if (inode instanceof Directory) {
        inodes.putAll(listRecursively(path));
      }
    }
    return inodes;
  }

  /** Binds {@code path} to {@code inode}, or removes it if that is null. */
  void bind(Path path, SimulatedInode inode) {
    apply(List.of(new Binding(getName(path), inode)));
  }

  void rename(Path source, Path target) {
    SimulatedInode inode = get(source, SimulatedInode.class);
    apply(List.of(new Binding(getName(source), null), new Binding(getName(target), inode)));
  }

  private Name getName(Path path) {
    return new Name(get(path.getParent(), Directory.class), path.getFileName().toString());
  }

  private void apply(List<Binding> operation) {
    operation.forEach(binding -> binding.applyTo(binding.name.directory.entries));
    unsyncedOperations.add(operation);
  }

  private static void persist(List<Binding> operation) {
    operation.forEach(binding -> binding.applyTo(binding.name.directory.durableEntries));
  }

  /** Persists the operations in one directory, and the earlier ones on the names they touch. */
  void sync(Path path) {
    Directory directory = get(path, Directory.class);
    Set<Name> syncedNames = new HashSet<>();
    List<List<Binding>> synced = new ArrayList<>();
    List<List<Binding>> remaining = new ArrayList<>();
    for (List<Binding> operation : unsyncedOperations.reversed()) {
      List<Name> names = operation.stream().map(Binding::name).toList();
      if (names.stream().anyMatch(n -> n.directory == directory || syncedNames.contains(n))) {
        syncedNames.addAll(names);
        synced.add(operation);
      } else {
        remaining.add(operation);
      }
    }
    synced.reversed().forEach(SimulatedNamespace::persist);
    Collections.reverse(remaining);
    unsyncedOperations = remaining;
  }

  /** Keeps a random subset of the unsynced operations. */
  void losePower(RandomGenerator random) {
    for (List<Binding> operation : unsyncedOperations) {
      if (random.nextBoolean()) {
        persist(operation);
      }
    }
    unsyncedOperations.clear();
    restore(root);
  }

  private static void restore(Directory directory) {
    directory.entries.clear();
    directory.entries.putAll(directory.durableEntries);
    for (SimulatedInode inode : directory.entries.values()) {
      if (inode instanceof Directory child) {
        restore(child);
      }
    }
  }
}
