package io.cedarline.search.resident;

import io.cedarline.search.resident.SegmentColumns.ColumnKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;

/**
 * The segments of some readers, which searches share until one of the readers is replaced. A new
 * multi-reader would lock each reader to register with it. Thread-safe.
 */
final class SegmentGroup {
  private final List<ShardSegments> shards;
  private final List<Segment> segments = new ArrayList<>();
  private final MultiReader reader;
  private final Map<ColumnKey, Object[]> columnsByKey = new ConcurrentHashMap<>();

  SegmentGroup(List<ShardSegments> shards) throws IOException {
    this.shards = shards;
    for (int i = 0; i < shards.size(); i++) {
      shards.get(i).appendSegments(i, segments);
    }
    // This form takes no references. It is never closed, because each search holds its own.
    reader =
        new MultiReader(shards.stream().map(ShardSegments::getReader).toArray(IndexReader[]::new));
    // Builds the context, which Lucene initializes lazily and without a lock.
    reader.getContext();
  }

  List<ShardSegments> getShards() {
    return shards;
  }

  List<Segment> getSegments() {
    return segments;
  }

  IndexReader getReader() {
    return reader;
  }

  /** Returns the column of each segment. */
  Object[] getColumns(ColumnKey key) throws IOException {
    Object[] columns = columnsByKey.get(key);
    if (columns == null) {
      columns = new Object[segments.size()];
      for (Segment segment : segments) {
        columns[segment.index()] = segment.columns().getColumn(segment.reader(), key);
      }
      columnsByKey.put(key, columns);
    }
    return columns;
  }
}
