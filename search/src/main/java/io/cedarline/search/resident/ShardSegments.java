package io.cedarline.search.resident;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/** The segments of one reader of one shard. Thread-safe. */
final class ShardSegments {
  private final DirectoryReader reader;
  private final long version;
  private final List<LeafReader> leaves;
  private final long[] segmentIds;
  private final List<SegmentColumns> columns;
  private volatile @Nullable SegmentGroup latestGroup;
  private final Map<String, FieldStatistics> statistics = new ConcurrentHashMap<>();

  ShardSegments(DirectoryReader reader, Function<LeafReader, SegmentColumns> columnSource) {
    this.reader = reader;
    version = reader.getVersion();
    leaves = reader.leaves().stream().map(LeafReaderContext::reader).toList();
    columns = leaves.stream().map(columnSource).toList();
    segmentIds = columns.stream().mapToLong(SegmentColumns::getId).toArray();
  }

  /** Returns the directory, which identifies the shard across refreshes. */
  Directory getDirectory() {
    return reader.directory();
  }

  long getVersion() {
    return version;
  }

  long[] getSegmentIds() {
    return segmentIds;
  }

  DirectoryReader getReader() {
    return reader;
  }

  /** Returns the group of {@code shards}, of which this is the first. */
  SegmentGroup getGroup(List<ShardSegments> shards) throws IOException {
    SegmentGroup group = latestGroup;
    if (group == null || !group.getShards().equals(shards)) {
      group = new SegmentGroup(shards);
      latestGroup = group;
    }
    return group;
  }

  /** Called when the reader closes, so that groups do not form a chain of closed readers. */
  void forgetGroup() {
    latestGroup = null;
  }

  /** Appends this shard's segments to those of the search's earlier targets. */
  void appendSegments(int targetIndex, List<Segment> segments) {
    for (int i = 0; i < leaves.size(); i++) {
      LeafReader leaf = leaves.get(i);
      int base = segments.isEmpty() ? 0 : segments.getLast().getEnd();
      segments.add(
          new Segment(segments.size(), targetIndex, base, leaf.maxDoc(), leaf, columns.get(i)));
    }
  }

  FieldStatistics getStatistics(String field) throws IOException {
    FieldStatistics known = statistics.get(field);
    if (known == null) {
      known = new FieldStatistics(reader.getDocCount(field), reader.getSumTotalTermFreq(field));
      statistics.put(field, known);
    }
    return known;
  }
}
