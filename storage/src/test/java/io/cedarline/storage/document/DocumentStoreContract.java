package io.cedarline.storage.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.disk.FileSystemDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The behaviour that every {@link DocumentStore} has. */
abstract class DocumentStoreContract {
  static final Disk DISK = new FileSystemDisk();
  static final ShardId WHOLE = new ShardId(new UUID(-1, -1), HashRange.ALL);
  private static final ShardId LOWER = WHOLE.getChildren().get(0);
  private static final ShardId UPPER = WHOLE.getChildren().get(1);
  private static final long MIDDLE = UPPER.range().start();

  @TempDir Path directory;
  DocumentStore store;

  abstract DocumentStore openStore(Path storeDirectory);

  @BeforeEach
  void openDefaultStore() {
    store = openStore(directory.resolve("store"));
  }

  @AfterEach
  void closeDefaultStore() {
    store.close();
  }

  static StoreKey createKey(long hash, String suffix) {
    return new StoreKey(WHOLE.indexUuid(), hash, encode(suffix));
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  /** Writes the first and last hash of both halves to every table, and both halves' records. */
  private static void fillStore(DocumentStore target, String value) {
    StoreBatch batch = new StoreBatch();
    for (Table table : Table.values()) {
      for (long hash : List.of(0L, MIDDLE - 1, MIDDLE, HashRange.HASH_COUNT - 1)) {
        batch.put(table, createKey(hash, value), encode(value));
      }
    }
    for (ShardId shard : List.of(LOWER, UPPER)) {
      batch.putShardState(shard, encode(value)).putShardDefinition(shard, encode("d" + value));
    }
    target.write(batch);
  }

  private static List<StoreKey> scanKeys(StoreReader reader, Table table, ShardId shard) {
    List<StoreKey> keys = new ArrayList<>();
    List<StoreEntry> page = reader.scan(table, shard, null, 2, Long.MAX_VALUE);
    while (!page.isEmpty()) {
      assertThat(page).hasSizeLessThanOrEqualTo(2);
      page.forEach(entry -> keys.add(entry.key()));
      page = reader.scan(table, shard, keys.getLast(), 2, Long.MAX_VALUE);
    }
    return keys;
  }

  private static void assertContent(StoreReader reader, ShardId shard, String value) {
    for (Table table : Table.values()) {
      assertThat(scanKeys(reader, table, shard))
          .containsExactly(
              createKey(shard.range().start(), value), createKey(shard.range().end() - 1, value));
    }
    assertThat(reader.getShardState(shard)).isEqualTo(encode(value));
    assertThat(reader.getShardDefinition(shard)).isEqualTo(encode("d" + value));
  }

  @Test
  void batchAppliesChangesInOrderAndKeepsTablesApart() {
    StoreKey key = createKey(7, "a");
    store.write(
        new StoreBatch()
            .put(Table.DOCUMENTS, key, encode("first"))
            .put(Table.DOCUMENTS, key, new byte[0])
            .put(Table.OUTCOMES, key, encode("outcome"))
            .delete(Table.OUTCOMES, key));

    assertThat(store.get(Table.DOCUMENTS, key)).isEmpty();
    assertThat(store.get(Table.OUTCOMES, key)).isNull();
    assertThat(store.get(Table.DOCUMENTS, new StoreKey(new UUID(1, 1), 7, encode("a")))).isNull();
  }

  @Test
  void scanOrdersByHashThenUnsignedSuffixAndResumes() {
    List<StoreKey> keys =
        List.of(
            createKey(1, ""),
            createKey(1, "a"),
            createKey(1, "a\0"),
            createKey(1, "é"),
            createKey(256, "a"),
            createKey(MIDDLE, "a"));
    keys.reversed()
        .forEach(k -> store.write(new StoreBatch().put(Table.DOCUMENTS, k, encode("v"))));

    assertThat(scanKeys(store, Table.DOCUMENTS, WHOLE)).isEqualTo(keys);
    assertThat(store.scan(Table.DOCUMENTS, WHOLE, null, 100, 3)).hasSize(3);
    assertThat(store.scan(Table.DOCUMENTS, UPPER, keys.getFirst(), 100, 100)).hasSize(1);
    assertThat(store.scan(Table.DOCUMENTS, LOWER, keys.getLast(), 100, 100)).isEmpty();
  }

  @Test
  void snapshotIgnoresLaterWritesAndRangeDeletions() {
    fillStore(store, "old");
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      fillStore(store, "new");
      store.deleteRange(LOWER);

      assertContent(snapshot, LOWER, "old");
      assertContent(snapshot, UPPER, "old");
      assertThat(snapshot.get(Table.DOCUMENTS, createKey(0, "old"))).isEqualTo(encode("old"));
    }
  }

  @Test
  void deleteRangeIsDurableAndSparesTheSibling() {
    fillStore(store, "a");
    store.deleteRange(UPPER);
    store.close();
    openDefaultStore();

    assertContent(store, LOWER, "a");
    assertThat(store.listShardStates()).containsOnlyKeys(LOWER);
    assertThat(store.getShardDefinition(UPPER)).isNull();
    for (Table table : Table.values()) {
      assertThat(scanKeys(store, table, UPPER)).isEmpty();
    }
  }

  private Path exportUpperHalf() {
    Path export = directory.resolve("export");
    try (DocumentStore source = openStore(directory.resolve("source"))) {
      fillStore(source, "source");
      source.openSnapshot().exportRange(UPPER, export);
    }
    return export;
  }

  @Test
  void ingestReplacesOneRangeAndCanBeRepeated() {
    Path export = exportUpperHalf();
    fillStore(store, "local");
    StoreSnapshot before = store.openSnapshot();

    store.ingestRange(UPPER, export);
    store.ingestRange(UPPER, export);

    assertContent(before, UPPER, "local");
    store.close();
    openDefaultStore();
    assertContent(store, UPPER, "source");
    assertContent(store, LOWER, "local");
  }

  @Test
  void ingestOfAnEmptyRangeClearsIt() {
    store.openSnapshot().exportRange(LOWER, directory.resolve("export"));
    fillStore(store, "a");

    store.ingestRange(LOWER, directory.resolve("export"));

    assertThat(scanKeys(store, Table.DOCUMENTS, LOWER)).isEmpty();
    assertThat(store.listShardStates()).containsOnlyKeys(UPPER);
  }

  @Test
  void ingestRejectsDamagedFilesAndOtherShardsWithoutChanges() {
    Path export = exportUpperHalf();
    fillStore(store, "local");
    try (DiskFile file = DISK.open(RangeExport.getDataFile(export, 0))) {
      file.write(8, ByteBuffer.wrap(new byte[(int) file.getSize() * 2 / 3]));
    }

    assertThatThrownBy(() -> store.ingestRange(LOWER, export))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> store.ingestRange(UPPER, export))
        .isInstanceOf(CorruptDataException.class);
    assertContent(store, LOWER, "local");
    assertContent(store, UPPER, "local");
  }

  @Test
  void valueThatFailsItsChecksumIsNeverReturned() {
    StoreBatch batch = new StoreBatch().put(Table.DOCUMENTS, createKey(1, "a"), encode("value"));
    batch.getChanges().getFirst().value()[2] ^= 1;
    store.write(batch);

    assertThatThrownBy(() -> store.get(Table.DOCUMENTS, createKey(1, "a")))
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> scanKeys(store, Table.DOCUMENTS, WHOLE))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void readsAfterCloseThrow() {
    StoreSnapshot closedSnapshot = store.openSnapshot();
    StoreSnapshot openSnapshot = store.openSnapshot();
    closedSnapshot.close();
    assertThatThrownBy(closedSnapshot::listShardStates).isInstanceOf(IllegalStateException.class);
    assertThat(store.isOverloaded()).isFalse();

    store.close();

    assertThatThrownBy(openSnapshot::listShardStates).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> store.getShardState(LOWER)).isInstanceOf(IllegalStateException.class);
    openSnapshot.close();
  }

  /** A crash leaves a prefix of the changes, so it can leave whatever a snapshot can see. */
  @Test
  void ingestedRowsNeverExistWithoutADefinitionRecord() {
    Path export = exportUpperHalf();
    CompletableFuture<Void> ingestions =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 20; i++) {
                store.ingestRange(UPPER, export);
              }
            });
    boolean foundOrphanRows = false;
    while (!ingestions.isDone()) {
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        foundOrphanRows |=
            snapshot.get(Table.DOCUMENTS, createKey(MIDDLE, "source")) != null
                && snapshot.getShardDefinition(UPPER) == null;
      }
    }
    ingestions.join();

    assertThat(foundOrphanRows).isFalse();
    assertThat(store.listDefinedShards()).containsExactly(UPPER);
  }
}
