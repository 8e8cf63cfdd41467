package io.cedarline.storage.document;

import static io.cedarline.storage.document.DocumentStoreContract.WHOLE;
import static io.cedarline.storage.document.DocumentStoreContract.createKey;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An I/O error in a read is damage, so that the replica stops and is rebuilt. */
class UnreadableTableTest {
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
      Path table =
          new FileSystemDisk()
              .list(storeDirectory).stream()
                  .filter(file -> file.toString().endsWith(".sst"))
                  .findAny()
                  .orElseThrow();
      // Each later pread of the table fails with EISDIR.
      for (int descriptor : findDescriptors(table)) {
        duplicateDescriptor(findDescriptors(otherDirectory).getFirst(), descriptor);
      }
      Files.delete(table);

      try (StoreSnapshot snapshot = store.openSnapshot()) {
        for (StoreReader reader : List.of(store, snapshot)) {
          assertThatThrownBy(() -> reader.get(Table.DOCUMENTS, key))
              .isInstanceOf(CorruptDataException.class);
          assertThatThrownBy(() -> reader.scan(Table.DOCUMENTS, WHOLE, null, 1, 1000))
              .isInstanceOf(CorruptDataException.class);
        }
      }
      assertThatThrownBy(store::verifyChecksums).isInstanceOf(CorruptDataException.class);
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
