package io.cedarline.search.matching;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Presents the doc values of one document as a segment, to the sorts and score functions of
 * searches.
 */
final class DocumentReader extends FilterLeafReader {
  static final LeafReader EMPTY_DOCUMENT = indexEmptyDocument();

  private final AnalyzedDocument document;

  DocumentReader(AnalyzedDocument document) {
    super(EMPTY_DOCUMENT);
    this.document = document;
  }

  private static LeafReader indexEmptyDocument() {
    try (IndexWriter writer =
        new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      writer.addDocument(List.of());
      return DirectoryReader.open(writer).leaves().getFirst().reader();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a reader to compile queries with. It refuses those that consult the index. */
  static LeafReader createPlaceholder() {
    return new FilterLeafReader(EMPTY_DOCUMENT) {

      @Override
      public Terms terms(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public NumericDocValues getNormValues(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public PointValues getPointValues(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public DocValuesSkipper getDocValuesSkipper(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public FloatVectorValues getFloatVectorValues(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public ByteVectorValues getByteVectorValues(String field) {
        throw new UnmatchableQueryException();
      }

      @Override
      public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
      }

      @Override
      public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
      }
    };
  }

  @Override
  public SortedNumericDocValues getSortedNumericDocValues(String field) {
    return new Numbers(document.readNumbers(field));
  }

  @Override
  public SortedSetDocValues getSortedSetDocValues(String field) {
    return new Keywords(document.readKeywords(field));
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  private static final class Numbers extends SortedNumericDocValues {
    private final long[] values;
    private int docId = -1;
    private int nextIndex;

    Numbers(long[] values) {
      this.values = values;
    }

    @Override
    public long nextValue() {
      return values[nextIndex++];
    }

    @Override
    public int docValueCount() {
      return values.length;
    }

    @Override
    public boolean advanceExact(int target) {
      docId = target;
      nextIndex = 0;
      return target == 0 && values.length > 0;
    }

    @Override
    public int docID() {
      return docId;
    }

    @Override
    public int nextDoc() {
      return advance(docId + 1);
    }

    @Override
    public int advance(int target) {
      docId = advanceExact(target) ? 0 : NO_MORE_DOCS;
      return docId;
    }

    @Override
    public long cost() {
      return 1;
    }
  }

  private static final class Keywords extends SortedSetDocValues {
    private final List<byte[]> values;
    private final Numbers ordinals;

    Keywords(List<byte[]> values) {
      this.values = values;
      ordinals = new Numbers(LongStream.range(0, values.size()).toArray());
    }

    @Override
    public long nextOrd() {
      return ordinals.nextValue();
    }

    @Override
    public int docValueCount() {
      return values.size();
    }

    @Override
    public BytesRef lookupOrd(long ordinal) {
      return new BytesRef(values.get((int) ordinal));
    }

    @Override
    public long getValueCount() {
      return values.size();
    }

    @Override
    public boolean advanceExact(int target) {
      return ordinals.advanceExact(target);
    }

    @Override
    public int docID() {
      return ordinals.docID();
    }

    @Override
    public int nextDoc() {
      return ordinals.nextDoc();
    }

    @Override
    public int advance(int target) {
      return ordinals.advance(target);
    }

    @Override
    public long cost() {
      return 1;
    }
  }
}
