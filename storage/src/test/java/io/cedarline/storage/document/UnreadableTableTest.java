package io.cedarline.storage.document;

import static io.cedarline.storage.document.DocumentStoreContract.WHOLE;
import static io.cedarline.storage.document.DocumentStoreContract.createKey;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.cedarline.common.codec.UnreadableDataException;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A persistent I/O error in a read is damage, so that the replica stops and is rebuilt. */
class UnreadableTableTest {
  private static final int VALUE_TRAILER_BYTES = 5;

  @TempDir Path directory;

  @Test
  void everyReadOfAnUnreadableTableReportsCorruptData() throws Throwable {
    Path storeDirectory = directory.toRealPath().resolve("store");
    Path otherDirectory = Files.createDirectory(directory.toRealPath().resolve("other"));
    StoreKey key = createKey(1, "id");
    try (RocksEngine engine = new RocksEngine(directory, 32 << 20, 2);
        DocumentStore store = engine.openStore(storeDirectory);
        FileChannel _ = FileChannel.open(otherDirectory)) {
      store.write(new StoreBatch().put(Table.DOCUMENTS, key, new byte[] {1}));
      store.flush();
      Path table = findTable(storeDirectory);
      // Each later pread of the table fails with EISDIR.
      redirectDescriptors(findDescriptors(table), otherDirectory);
      Files.delete(table);

      try (StoreSnapshot snapshot = store.openSnapshot()) {
        for (StoreReader reader : List.of(store, snapshot)) {
          assertThatThrownBy(() -> reader.get(Table.DOCUMENTS, key))
              .isInstanceOf(UnreadableDataException.class);
          assertThatThrownBy(() -> reader.scan(Table.DOCUMENTS, WHOLE, null, 1, 1000))
              .isInstanceOf(UnreadableDataException.class);
        }
      }
      assertThatThrownBy(store::verifyChecksums).isInstanceOf(UnreadableDataException.class);
    }
  }

  @Test
  void readIsRepeatedAfterATransientError() {
    AtomicInteger attemptCount = new AtomicInteger();
    NativeGuard.Query<String> query =
        () -> {
          if (attemptCount.incrementAndGet() < 3) {
            throw createIoError("Input/output error");
          }
          return "value";
        };

    assertThat(new NativeGuard("store", () -> {}).callRead(query)).isEqualTo("value");
  }

  @Test
  void lackOfFileDescriptorsIsNotCorruption() {
    assertThat(NativeGuard.translateReadException(createIoError("1.sst: Too many open files")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  @SuppressWarnings("restricted")
  void engineDisablesTheTranslationOfErrorTexts() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle setlocale =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setlocale"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    ThrowingSupplier<String> localeName =
        () ->
            ((MemorySegment) setlocale.invoke(MessageLocale.LC_MESSAGES, MemorySegment.NULL))
                .reinterpret(Long.MAX_VALUE)
                .getString(0);
    MessageLocale.setLocale("C.UTF-8");
    assertThat(localeName.get()).isEqualTo("C.UTF-8");

    new RocksEngine(directory, 32 << 20, 2).close();

    assertThat(localeName.get()).isEqualTo("C");
  }

  @Test
  void scanReturnsEachRowOnceAfterTransientErrors() throws IOException {
    Path storeDirectory = directory.toRealPath().resolve("store");
    Path otherDirectory = Files.createDirectory(directory.toRealPath().resolve("other"));
    try (RocksEngine engine = new RocksEngine(directory, 32 << 20, 2);
        DocumentStore store = engine.openStore(storeDirectory);
        FileChannel _ = FileChannel.open(otherDirectory)) {
      List<Integer> expectedLengths = IntStream.range(100_000, 100_005).boxed().toList();
      for (int length : expectedLengths) {
        store.write(
            new StoreBatch().put(Table.DOCUMENTS, createKey(1, "id" + length), new byte[length]));
      }
      store.flush();
      Path table = findTable(storeDirectory);
      List<Integer> descriptors = findDescriptors(table);
      List<Integer> lengths = new ArrayList<>();

      try (FileChannel _ = FileChannel.open(table)) {
        ((RocksDocumentStore) store)
            .visitRanges(
                List.of(new StoreFormat.KeyRange(new byte[] {0}, new byte[] {-1, -1})),
                iterators -> {
                  var rows = iterators.getFirst();
                  while (rows.hasNext()) {
                    // next() also reads the following block, which fails.
                    redirectDescriptors(descriptors, otherDirectory);
                    lengths.add(rows.next().value().length - VALUE_TRAILER_BYTES);
                    redirectDescriptors(descriptors, table);
                  }
                });
      }

      assertThat(lengths).filteredOn(expectedLengths::contains).isEqualTo(expectedLengths);
    }
  }

  private static RocksDBException createIoError(String message) {
    return new RocksDBException(
        message, new Status(Status.Code.IOError, Status.SubCode.None, message));
  }

  private static Path findTable(Path storeDirectory) {
    return new FileSystemDisk()
        .list(storeDirectory).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .findAny()
            .orElseThrow();
  }

  private static void redirectDescriptors(List<Integer> descriptors, Path openFile) {
    for (int descriptor : descriptors) {
      assertDoesNotThrow(
          () -> duplicateDescriptor(findDescriptors(openFile).getFirst(), descriptor));
    }
  }

  private static List<Integer> findDescriptors(Path file) throws IOException {
    List<Integer> descriptors = new ArrayList<>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        try {
          if (Files.readSymbolicLink(link).equals(file)) {
            descriptors.add(Integer.parseInt(link.getFileName().toString()));
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed this descriptor.
        }
      }
    }
    return descriptors;
  }

  @SuppressWarnings("restricted")
  private static void duplicateDescriptor(int source, int target) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle dup2 =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dup2"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    assertThat((int) dup2.invokeExact(source, target)).isEqualTo(target);
  }
}
