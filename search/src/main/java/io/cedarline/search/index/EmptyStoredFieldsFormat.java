package io.cedarline.search.index;

import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.StoredFieldsWriter;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.BytesRef;

/**
 * Writes no files, and refuses stored values: sources are in the document store. Lucene's own
 * format creates five files for every segment even so, none of which its cache of new segments
 * takes.
 */
final class EmptyStoredFieldsFormat extends StoredFieldsFormat {
  @Override
  public StoredFieldsReader fieldsReader(
      Directory directory, SegmentInfo segment, FieldInfos fields, IOContext context) {
    return new EmptyReader();
  }

  @Override
  public StoredFieldsWriter fieldsWriter(
      Directory directory, SegmentInfo segment, IOContext context) {
    return new EmptyWriter(segment);
  }

  private static final class EmptyReader extends StoredFieldsReader {
    @Override
    public void document(int documentNumber, StoredFieldVisitor visitor) {}

    @Override
    public StoredFieldsReader clone() {
      return this;
    }

    @Override
    public void checkIntegrity() {}

    @Override
    public void close() {}
  }

  private static final class EmptyWriter extends StoredFieldsWriter {
    private final SegmentInfo segment;

    EmptyWriter(SegmentInfo segment) {
      this.segment = segment;
    }

    private static UnsupportedOperationException createRefusal(FieldInfo field) {
      return new UnsupportedOperationException("field [" + field.name + "] cannot be stored");
    }

    @Override
    public void startDocument() {}

    @Override
    public void writeField(FieldInfo field, int value) {
      throw createRefusal(field);
    }

    @Override
    public void writeField(FieldInfo field, long value) {
      throw createRefusal(field);
    }

    @Override
    public void writeField(FieldInfo field, float value) {
      throw createRefusal(field);
    }

    @Override
    public void writeField(FieldInfo field, double value) {
      throw createRefusal(field);
    }

    @Override
    public void writeField(FieldInfo field, BytesRef value) {
      throw createRefusal(field);
    }

    @Override
    public void writeField(FieldInfo field, String value) {
      throw createRefusal(field);
    }

    @Override
    public int merge(MergeState state) {
      return segment.maxDoc();
    }

    @Override
    public void finish(int documentCount) {}

    @Override
    public long ramBytesUsed() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
