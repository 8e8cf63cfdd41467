package io.cedarline.storage.document;

import io.cedarline.storage.document.EncodedReader.Row;
import io.cedarline.storage.document.StoreFormat.KeyRange;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Iterates over one range of a database, past the block cache. One thread owns it. */
final class RocksRows implements Iterator<Row> {
  private final RocksDB database;
  private final boolean hasSnapshot;
  private final long initialSequenceNumber;
  private final byte[] startKey;
  private final Slice end;
  private final ReadOptions options;
  private RocksIterator iterator;
  private byte @Nullable [] lastKey;

  private RocksRows(RocksDB database, @Nullable Snapshot snapshot, KeyRange range) {
    this.database = database;
    hasSnapshot = snapshot != null;
    initialSequenceNumber = database.getLatestSequenceNumber();
    startKey = range.start();
    end = new Slice(range.end());
    options = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(end).setFillCache(false);
    iterator = database.newIterator(options);
    iterator.seek(startKey);
  }

  /** See {@link EncodedReader#visitRanges}. */
  static void visitRanges(
      RocksDB database,
      @Nullable Snapshot snapshot,
      List<KeyRange> ranges,
      Consumer<List<Iterator<Row>>> visitor) {
    List<RocksRows> iterators =
        ranges.stream().map(range -> new RocksRows(database, snapshot, range)).toList();
    try {
      visitor.accept(List.copyOf(iterators));
    } finally {
      iterators.forEach(RocksRows::close);
    }
  }

  @Override
  public boolean hasNext() {
    for (int attempt = 1; !iterator.isValid(); attempt++) {
      try {
        iterator.status();
        return false;
      } catch (RocksDBException e) {
        if (!NativeGuard.awaitReadRetry(e, attempt) || !tryReopenIterator()) {
          throw NativeGuard.translateReadException(e);
        }
      }
    }
    return true;
  }

  /** Continues after {@code lastKey}, unless a new iterator would see later writes. */
  private boolean tryReopenIterator() {
    RocksIterator reopened = database.newIterator(options);
    if (!hasSnapshot && database.getLatestSequenceNumber() != initialSequenceNumber) {
      reopened.close();
      return false;
    }
    iterator.close();
    iterator = reopened;
    // Appending a zero byte yields the smallest greater key.
    iterator.seek(lastKey == null ? startKey : Arrays.copyOf(lastKey, lastKey.length + 1));
    return true;
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    lastKey = iterator.key();
    Row row = new Row(lastKey, iterator.value());
    iterator.next();
    return row;
  }

  private void close() {
    iterator.close();
    options.close();
    end.close();
  }
}
