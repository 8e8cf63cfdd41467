package io.cedarline.search.aggregation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.index.Limits;
import java.util.List;

/** One node's result for one aggregation. Layout: a tag byte, then the record's components. */
sealed interface Partial {
  int STATISTICS_TAG = 0;
  int DISTINCT_VALUES_TAG = 1;
  int BUCKETS_TAG = 2;

  void write(BinaryWriter output);

  static Partial read(BinaryReader input, int depth) {
    if (depth > Limits.MAX_JSON_DEPTH) {
      throw new CorruptDataException("aggregation result is nested " + depth + " levels deep");
    }
    int tag = input.readByte();
    return switch (tag) {
      case STATISTICS_TAG ->
          new Statistics(
              input.readVarLong(), input.readDouble(), input.readDouble(), input.readDouble());
      case DISTINCT_VALUES_TAG ->
          new DistinctValues(input.readList(BinaryReader::readLong), input.readBytes());
      case BUCKETS_TAG ->
          new Buckets(
              input.readList(item -> Bucket.read(item, depth)),
              input.readVarLong(),
              input.readVarLong());
      default -> throw new CorruptDataException("unknown aggregation result tag " + tag);
    };
  }

  static <T extends Partial> List<T> castAll(List<Partial> partials, Class<T> type) {
    return partials.stream().map(type::cast).toList();
  }

  record Statistics(long count, double sum, double minimum, double maximum) implements Partial {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(STATISTICS_TAG).writeVarLong(count);
      output.writeDouble(sum).writeDouble(minimum).writeDouble(maximum);
    }
  }

  /** Either the hashes of all values, or the state of a HyperLogLog sketch; the other is empty. */
  record DistinctValues(List<Long> hashes, byte[] sketch) implements Partial {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(DISTINCT_VALUES_TAG);
      output.writeList(hashes, (hash, item) -> item.writeLong(hash)).writeBytes(sketch);
    }
  }

  /**
   * The buckets that a node reports.
   *
   * @param omittedCount the sum of the document counts of the buckets that it left out
   * @param maxOmittedCount the largest of those counts
   */
  record Buckets(List<Bucket> buckets, long omittedCount, long maxOmittedCount) implements Partial {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(BUCKETS_TAG).writeList(buckets, Bucket::write);
      output.writeVarLong(omittedCount).writeVarLong(maxOmittedCount);
    }
  }

  /** {@code children} has one partial for each sub-aggregation. */
  record Bucket(BucketKey key, long documentCount, List<Partial> children) {
    static Bucket read(BinaryReader input, int depth) {
      return new Bucket(
          BucketKey.read(input),
          input.readVarLong(),
          input.readList(item -> Partial.read(item, depth + 1)));
    }

    void write(BinaryWriter output) {
      key.write(output);
      output.writeVarLong(documentCount).writeList(children, Partial::write);
    }
  }
}
