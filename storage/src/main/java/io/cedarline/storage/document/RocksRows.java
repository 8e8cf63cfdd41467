package io.cedarline.storage.document;

import io.cedarline.storage.document.EncodedReader.Row;
import io.cedarline.storage.document.StoreFormat.KeyRange;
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
  private final Slice end;
  private final ReadOptions options;
  private final RocksIterator iterator;

  private RocksRows(RocksDB database, @Nullable Snapshot snapshot, KeyRange range) {
    end = new Slice(range.end());
    options = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(end).setFillCache(false);
    iterator = database.newIterator(options);
    iterator.seek(range.start());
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
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      throw NativeGuard.translateReadException(e);
    }
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Row row = new Row(iterator.key(), iterator.value());
    iterator.next();
    return row;
  }

  private void close() {
    iterator.close();
    options.close();
    end.close();
  }
}
