import io.cedarline.storage.disk.FileSystemDisk;
import io.cedarline.storage.document.DocumentStore;
import io.cedarline.storage.document.RocksEngine;
import io.cedarline.storage.document.StoreBatch;
import io.cedarline.storage.document.StoreKey;
import io.cedarline.storage.document.StoreSnapshot;
import io.cedarline.storage.document.Table;

// The experiments of journal/storage-leads.md. Start them with run.sh.

static final int ROW_COUNT = 100_000;

void main(String[] arguments) throws Exception {
  Path directory = Files.createTempDirectory(Path.of(arguments[1]), "case");
  switch (arguments[0]) {
    case "descriptors" -> exhaustDescriptors(directory);
    case "file-id" -> restoreFiles(directory);
    case "rename" -> readRenamedStore(directory, Long.parseLong(arguments[2]) << 20);
    default -> throw new IllegalArgumentException("unknown case [" + arguments[0] + "]");
  }
}

StoreKey createKey(int row) {
  return new StoreKey(new UUID(1, 1), row, ("id" + row).getBytes(StandardCharsets.UTF_8));
}

void writeRows(DocumentStore store, int value) {
  for (int row = 1; row <= ROW_COUNT; row++) {
    store.write(new StoreBatch().put(Table.DOCUMENTS, createKey(row), new byte[] {(byte) value}));
    if (row % 2500 == 0) {
      store.flush();
    }
  }
}

void exhaustDescriptors(Path directory) throws IOException {
  DocumentStore store = new RocksEngine(directory, 32 << 20, 2).openStore(directory.resolve("a"));
  writeRows(store, 1);
  store.verifyChecksums();
  List<FileChannel> channels = new ArrayList<>();
  try {
    while (true) {
      channels.add(FileChannel.open(directory));
    }
  } catch (IOException _) {
    try {
      store.verifyChecksums();
    } catch (RuntimeException e) {
      IO.println("with " + channels.size() + " open channels: " + e);
    }
  }
}

void restoreFiles(Path directory) throws Exception {
  int undetectedCount = 0;
  for (int trial = 0; trial < 5; trial++) {
    Path file = Files.createFile(directory.resolve("file" + trial));
    Optional<UUID> id = new FileSystemDisk().findFileId(file);
    Path backup =
        Files.copy(file, directory.resolve("backup" + trial), StandardCopyOption.COPY_ATTRIBUTES);
    Thread.sleep(3000);
    Files.delete(file);
    Files.copy(backup, file, StandardCopyOption.COPY_ATTRIBUTES);
    undetectedCount += id.equals(new FileSystemDisk().findFileId(file)) ? 1 : 0;
  }
  IO.println(undetectedCount + " of 5 restored files have the id of the original");
}

void readRenamedStore(Path directory, long memoryBytes) throws IOException {
  RocksEngine engine = new RocksEngine(directory, memoryBytes, 2);
  try (DocumentStore store = engine.openStore(directory.resolve("a"))) {
    writeRows(store, 1);
  }
  DocumentStore former = engine.openStore(directory.resolve("a"));
  StoreSnapshot snapshot = former.openSnapshot();
  Files.move(directory.resolve("a"), directory.resolve("b"));
  former.close();
  try (DocumentStore successor = engine.openStore(directory.resolve("b"))) {
    writeRows(successor, 2);
    long correctCount =
        IntStream.rangeClosed(1, ROW_COUNT)
            .filter(row -> snapshot.get(Table.DOCUMENTS, createKey(row))[0] == 1)
            .count();
    snapshot.close();
    successor.verifyChecksums();
    IO.println(correctCount + " of " + ROW_COUNT + " reads of the snapshot are correct");
  }
}
