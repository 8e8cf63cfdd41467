package io.cedarline.shardhost.write;

import io.cedarline.search.index.IndexedDocument;
import io.cedarline.shard.Document;
import io.cedarline.shard.ShardView;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the base value of an update with the leader's search index, which is derived from the
 * log independently of the store, or with a change that the index does not show yet. Owned by the
 * event loop.
 */
public final class StoredValueVerifier {
  /** A further mismatch is queued by the retry of its update. */
  private static final int MAX_QUEUED_HASH_COUNT = 1024;

  private static final int MAX_RECENT_CHANGE_COUNT = 4096;

  /** {@code document} is null for a deletion. */
  private record RecentChange(long logIndex, @Nullable IndexedDocument document) {}

  /** The last change of each document that this term has written after the view, oldest first. */
  private final SequencedMap<TableKey, RecentChange> recentChanges = new LinkedHashMap<>();

  private final Supplier<@Nullable ShardView> viewSupplier;
  private final SequencedSet<Long> mismatchedHashes = new LinkedHashSet<>();

  /** {@code viewSupplier} acquires this replica's latest view, or returns null if it has none. */
  public StoredValueVerifier(Supplier<@Nullable ShardView> viewSupplier) {
    this.viewSupplier = viewSupplier;
  }

  void recordChange(long logIndex, StoreChange change) {
    if (change.key().isDocument()) {
      recentChanges.putLast(
          change.key(), new RecentChange(logIndex, describeValue(change.key(), change.value())));
      if (recentChanges.size() > MAX_RECENT_CHANGE_COUNT) {
        recentChanges.pollFirstEntry();
      }
    }
  }

  /** Releases the recorded changes that the latest view covers. */
  public void releaseIndexedChanges() {
    try (ShardView view = recentChanges.isEmpty() ? null : viewSupplier.get()) {
      if (view != null) {
        recentChanges.values().removeIf(change -> change.logIndex <= view.getLogIndex());
      }
    }
  }

  /** Returns false, and queues a repair, if {@code value} is not the one that was logged. */
  boolean verifyValue(TableKey key, @Nullable StoredValue value) {
    RecentChange change = recentChanges.get(key);
    if (change == null
        ? matchesLatestView(key, value)
        : Objects.equals(change.document, describeValue(key, value))) {
      return true;
    }
    if (mismatchedHashes.size() < MAX_QUEUED_HASH_COUNT) {
      mismatchedHashes.add(key.key().hash());
    }
    return false;
  }

  /** Removes and returns the routing hash of the next document that needs a repair. */
  public OptionalLong pollMismatchedHash() {
    return mismatchedHashes.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(mismatchedHashes.removeFirst());
  }

  private static @Nullable IndexedDocument describeValue(
      TableKey key, @Nullable StoredValue value) {
    return value instanceof StoredValue.Live(Document document, _)
        ? key.describeDocument(document)
        : null;
  }

  private boolean matchesLatestView(TableKey key, @Nullable StoredValue value) {
    try (ShardView view = viewSupplier.get()) {
      return view == null || matchesView(view, key, value);
    }
  }

  private static boolean matchesView(ShardView view, TableKey key, @Nullable StoredValue value) {
    String id = key.getDocumentId();
    IndexedDocument indexed;
    try {
      indexed = view.getReader().findDocument(id).orElse(null);
    } catch (RuntimeException _) {
      // A damaged search index is rebuilt from the store, and must not stop writes.
      view.verifyFiles();
      return true;
    }
    IndexedDocument stored = describeValue(key, value);
    if (Objects.equals(stored, indexed)) {
      return true;
    }
    // A write after the view leaves a tombstone or a higher sequence number, and is not in the
    // view's snapshot of the store.
    boolean mayBeNewer =
        stored == null ? value != null : indexed == null || stored.seqNo() > indexed.seqNo();
    return mayBeNewer
        && !Objects.equals(stored, view.findDocument(id).map(key::describeDocument).orElse(null));
  }
}
