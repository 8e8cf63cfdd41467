package io.cedarline.search.index;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A deterministic {@link SearchIndexStore} without threads or files, for the simulator, whose one
 * thread owns it. The instance stands for the disk: keep it across a restart, and call {@link
 * #crash} in between.
 */
public final class InMemorySearchIndexStore implements SearchIndexStore {
  /** The file system that exported commits travel through. */
  public interface ExportFiles {
    /** Creates a synced file, and its directory if needed. */
    void write(Path file, byte[] contents);

    byte[] read(Path file);
  }

  private static final String EXPORT_FILE_NAME = "commit";

  private final ExportFiles files;
  private final NavigableMap<SearchIndexId, InMemoryCommit> commits = new TreeMap<>();
  private final SortedMap<SearchIndexId, InMemorySearchIndex> openIndices = new TreeMap<>();
  private int mergeCount;
  private String unindexableId;

  public InMemorySearchIndexStore(ExportFiles files) {
    this.files = files;
  }

  /** Sets the number of merges that every index reports as running. */
  public void setMergeCount(int mergeCount) {
    this.mergeCount = mergeCount;
  }

  /** Makes each later reader that holds {@code documentId} report it as unindexed. */
  public void setUnindexableId(String documentId) {
    unindexableId = documentId;
  }

  String getUnindexableId() {
    return unindexableId;
  }

  int getMergeCount() {
    return mergeCount;
  }

  /** Drops everything uncommitted. The indices that were open refuse further calls. */
  public void crash() {
    List.copyOf(openIndices.values()).forEach(InMemorySearchIndex::close);
  }

  /** Returns a store with the same commits, as a backup of the disk would have. */
  public InMemorySearchIndexStore copy(ExportFiles filesOfCopy) {
    InMemorySearchIndexStore copy = new InMemorySearchIndexStore(filesOfCopy);
    copy.commits.putAll(commits);
    return copy;
  }

  @Override
  public List<SearchIndexId> list() {
    return List.copyOf(commits.keySet());
  }

  @Override
  public SearchIndex open(SearchIndexId id) {
    requireClosed(id);
    InMemorySearchIndex index =
        new InMemorySearchIndex(this, id, commits.getOrDefault(id, InMemoryCommit.NONE));
    openIndices.put(id, index);
    return index;
  }

  @Override
  public void fork(SearchIndexId ancestor, ShardId descendant) {
    if (!ancestor.shardId().isAncestorOf(descendant)) {
      throw new IllegalArgumentException(ancestor + " is not an ancestor of " + descendant);
    }
    SearchIndexId id = new SearchIndexId(descendant, ancestor.generation());
    requireClosed(id);
    commits.put(id, requireCommit(ancestor).restrictTo(descendant.range()));
  }

  @Override
  public void install(SearchIndexId id, Path directory) {
    requireClosed(id);
    commits.put(id, InMemoryCommit.CODEC.decode(files.read(directory.resolve(EXPORT_FILE_NAME))));
  }

  @Override
  public void delete(SearchIndexId id) {
    requireClosed(id);
    commits.remove(id);
  }

  void saveCommit(SearchIndexId id, InMemoryCommit commit) {
    commits.put(id, commit);
  }

  void exportCommit(SearchIndexId id, Path directory) {
    files.write(
        directory.resolve(EXPORT_FILE_NAME), InMemoryCommit.CODEC.encode(requireCommit(id)));
  }

  void markClosed(SearchIndexId id) {
    openIndices.remove(id);
  }

  private InMemoryCommit requireCommit(SearchIndexId id) {
    InMemoryCommit commit = commits.get(id);
    if (commit == null) {
      throw new CorruptDataException("search index [" + id + "] has no commit");
    }
    return commit;
  }

  private void requireClosed(SearchIndexId id) {
    if (openIndices.containsKey(id)) {
      throw new IllegalStateException("search index [" + id + "] is open");
    }
  }
}
