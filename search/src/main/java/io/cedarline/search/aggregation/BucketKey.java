package io.cedarline.search.aggregation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import org.apache.lucene.util.BytesRef;

/** The key of a bucket. Only keys of one type compare. Layout: a tag byte, then the value. */
sealed interface BucketKey extends Comparable<BucketKey> {
  int LONG_TAG = 0;
  int DOUBLE_TAG = 1;
  int TERM_TAG = 2;

  static BucketKey read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case LONG_TAG -> new LongKey(input.readVarLong());
      case DOUBLE_TAG -> new DoubleKey(input.readDouble());
      case TERM_TAG -> new TermKey(new BytesRef(input.readBytes()));
      default -> throw new CorruptDataException("unknown bucket key tag " + tag);
    };
  }

  void write(BinaryWriter output);

  /** A whole number, a date, a boolean, or the index of a range, filter or histogram bucket. */
  record LongKey(long value) implements BucketKey {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(LONG_TAG).writeVarLong(value);
    }

    @Override
    public int compareTo(BucketKey other) {
      return Long.compare(value, ((LongKey) other).value);
    }
  }

  record DoubleKey(double value) implements BucketKey {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(DOUBLE_TAG).writeDouble(value);
    }

    @Override
    public int compareTo(BucketKey other) {
      return Double.compare(value, ((DoubleKey) other).value);
    }
  }

  record TermKey(BytesRef value) implements BucketKey {
    @Override
    public void write(BinaryWriter output) {
      output.writeByte(TERM_TAG).writeVarLong(value.length);
      output.writeRawBytes(value.bytes, value.offset, value.length);
    }

    @Override
    public int compareTo(BucketKey other) {
      return value.compareTo(((TermKey) other).value);
    }
  }
}
