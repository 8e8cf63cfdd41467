package io.cedarline.storage.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RocksDocumentStoreTest extends DocumentStoreContract {
  private static RocksEngine engine;

  @BeforeAll
  static void createEngine(@TempDir Path libraryDirectory) {
    engine = new RocksEngine(libraryDirectory, 32 << 20, 2);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  @Override
  DocumentStore openStore(Path storeDirectory) {
    return engine.openStore(storeDirectory);
  }

  private static void writeTableFile(DocumentStore target) {
    target.write(new StoreBatch().put(Table.DOCUMENTS, createKey(1, "a"), new byte[100]));
    target.flush();
  }

  private List<Path> listTableFiles() {
    return DISK.list(directory.resolve("store")).stream()
        .filter(path -> path.toString().endsWith(".sst"))
        .toList();
  }

  @Test
  void fullMemtablesWaitForOneFlushWithoutPausingWriters() {
    // A quarter of the size at which the budget flushes, which fills several memtables.
    for (int i = 0; i < 1000; i++) {
      store.write(new StoreBatch().put(Table.DOCUMENTS, createKey(i, "a"), new byte[1000]));
    }

    assertThat(((RocksDocumentStore) store).getFlushingBytes()).isZero();
    assertThat(store.isOverloaded()).isFalse();
    assertThat(listTableFiles()).isEmpty();
    assertThat(store.get(Table.DOCUMENTS, createKey(0, "a"))).hasSize(1000);
    store.flush();
    assertThat(listTableFiles()).hasSize(1);
  }

  @Test
  void damageThatACompactionFindsFailsOnlyItsOwnStore() {
    Path damagedDirectory = directory.resolve("damaged");
    try (DocumentStore damaged = openStore(damagedDirectory)) {
      writeTableFile(damaged);
    }
    damageTables(damagedDirectory);

    try (DocumentStore damaged = openStore(damagedDirectory)) {
      // A flush waits for compactions before level 0 holds this many files.
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 100; i++) {
                  writeTableFile(damaged);
                }
              })
          .isInstanceOf(CorruptDataException.class);
      assertThat(damaged.isOverloaded()).isFalse();
      writeTableFile(store);
      assertThat(store.get(Table.DOCUMENTS, createKey(1, "a"))).hasSize(100);
    }
  }

  @Test
  void snapshotReadsTablesWhoseIndexesAreOutsideTheCache() {
    try (RocksEngine largeEngine = new RocksEngine(directory, 2L << 30, 2);
        DocumentStore largeStore = largeEngine.openStore(directory.resolve("large"))) {
      writeTableFile(largeStore);
      try (StoreSnapshot snapshot = largeStore.openSnapshot()) {
        assertThat(snapshot.get(Table.DOCUMENTS, createKey(1, "a"))).hasSize(100);
        assertThat(snapshot.get(Table.DOCUMENTS, createKey(1, "b"))).isNull();
      }
    }
  }

  private Path ingestOutcome(int partitionNumber) {
    byte[] key = StoreFormat.encodeKey(Table.OUTCOMES, createKey(1, "a"));
    try (SstFiles files = new SstFiles(engine.getOptions(), directory)) {
      files.add(
          StoreFormat.addPartition(key, partitionNumber),
          StoreFormat.encodeValue(key, encode("old")));
      files.finishFile();
      ((RocksDocumentStore) store).ingestFiles(files.getPaths());
    }
    return listTableFiles().stream().max(Comparator.naturalOrder()).orElseThrow();
  }

  @Test
  void snapshotDoesNotRetainALaterPartition() {
    store.write(new StoreBatch().put(Table.OUTCOMES, createKey(2, "b"), encode("visible")));
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      store.sealPartition(Table.OUTCOMES, 1);
      Path partitionFile = ingestOutcome(1);
      store.sealPartition(Table.OUTCOMES, 2);
      store.dropOldestPartition(Table.OUTCOMES);
      store.dropOldestPartition(Table.OUTCOMES);
      store.flush();

      assertThat(listTableFiles()).doesNotContain(partitionFile);
      assertThat(snapshot.get(Table.OUTCOMES, createKey(2, "b"))).isEqualTo(encode("visible"));
    }
  }

  @Test
  void fileOfADroppedPartitionIsDeletedAfterItsLastSnapshot() {
    Path partitionFile = ingestOutcome(0);
    store.sealPartition(Table.OUTCOMES, 1);

    try (StoreSnapshot snapshot = store.openSnapshot()) {
      store.dropOldestPartition(Table.OUTCOMES);
      store.flush();
      assertThat(store.get(Table.OUTCOMES, createKey(1, "a"))).isNull();
      assertThat(snapshot.get(Table.OUTCOMES, createKey(1, "a"))).isEqualTo(encode("old"));
    }
    store.flush();

    assertThat(listTableFiles()).doesNotContain(partitionFile);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeIsWritableAgainWhenItIsOpenedAfterAFailedFlush(boolean splits) {
    Path root = directory.resolve("stores");
    ShardId shard = new ShardId(new UUID(1, 1), HashRange.ALL);
    try (DocumentStores stores = new DocumentStores(DISK, root, this::openStore)) {
      DocumentStore failed = stores.open(shard);
      writeTableFile(failed);
      failed.write(new StoreBatch().put(Table.DOCUMENTS, createKey(2, "b"), new byte[1]));
      try (StoreSnapshot snapshot = failed.openSnapshot()) {
        DISK.rename(root, directory.resolve("absent"));
        assertThatThrownBy(failed::flush).isInstanceOf(UncheckedIOException.class);
        DISK.rename(directory.resolve("absent"), root);

        DocumentStore reopened = stores.open(splits ? shard.getChildren().getFirst() : shard);

        assertThat(reopened.get(Table.DOCUMENTS, createKey(1, "a"))).hasSize(100);
        writeTableFile(reopened);
        assertThat(snapshot.get(Table.DOCUMENTS, createKey(1, "a"))).hasSize(100);
        assertThat(snapshot.get(Table.DOCUMENTS, createKey(2, "b"))).hasSize(1);
      }
    }
  }
}
