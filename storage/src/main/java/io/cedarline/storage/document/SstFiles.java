package io.cedarline.storage.document;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/** Writes ascending keys to the numbered data files of an export. One thread owns an instance. */
final class SstFiles implements AutoCloseable {
  private static final long MAX_UNCOMPRESSED_FILE_BYTES = 128L << 20;

  private final EnvOptions environmentOptions = new EnvOptions();
  private final Options options;
  private final Path directory;
  private @Nullable SstFileWriter writer;
  private long fileBytes;
  private int fileCount;

  SstFiles(Options options, Path directory) {
    this.options = options;
    this.directory = directory;
  }

  static void verifyChecksums(Options options, List<String> files) throws RocksDBException {
    for (String file : files) {
      try (SstFileReader reader = new SstFileReader(options)) {
        reader.open(file);
        reader.verifyChecksum();
      }
    }
  }

  /** Adds an entry, and returns true so that an iteration continues. */
  boolean add(byte[] key, byte[] value) {
    StoreFormat.verifyValue(key, value);
    try {
      if (writer == null) {
        writer = new SstFileWriter(environmentOptions, options);
        writer.open(RangeExport.getDataFile(directory, fileCount++).toString());
      }
      writer.put(key, value);
      fileBytes += key.length + value.length;
      if (fileBytes >= MAX_UNCOMPRESSED_FILE_BYTES) {
        finishFile();
      }
      return true;
    } catch (RocksDBException e) {
      throw NativeGuard.translateException(e);
    }
  }

  void finishFile() throws RocksDBException {
    if (writer != null) {
      writer.finish();
      writer.close();
      writer = null;
      fileBytes = 0;
    }
  }

  int getFileCount() {
    return fileCount;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
    environmentOptions.close();
  }
}
