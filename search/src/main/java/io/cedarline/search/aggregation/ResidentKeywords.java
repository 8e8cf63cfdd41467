package io.cedarline.search.aggregation;

import io.cedarline.search.resident.KeywordColumn;
import io.cedarline.search.resident.KeywordRows;
import io.cedarline.search.resident.NotResidentException;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TermDictionary;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The resident codes of a keyword field in all segments of a search. Immutable. */
final class ResidentKeywords {
  private final String field;
  private final List<Segment> segments;
  private final PerSegment<KeywordColumn> columns;
  private final TermDictionary dictionary;
  private final @Nullable BytesRef missingTerm;

  /** Above every code of the columns. It stands for a missing term that the dictionary lacks. */
  private final int spareCode;

  private final int missingCode;

  private ResidentKeywords(
      String field,
      List<Segment> segments,
      PerSegment<KeywordColumn> columns,
      @Nullable BytesRef missingTerm) {
    this.field = field;
    this.segments = segments;
    this.columns = columns;
    this.missingTerm = missingTerm;
    dictionary = getColumn(segments.getFirst()).getDictionary();
    int knownCode = missingTerm == null ? -1 : dictionary.findCode(missingTerm);
    spareCode = dictionary.getSize();
    missingCode = knownCode < 0 ? spareCode : knownCode;
  }

  /** Returns null if a column does not fit, or while segments change over to a new dictionary. */
  static @Nullable ResidentKeywords load(
      ResidentView view, String field, @Nullable BytesRef missingTerm) throws IOException {
    try {
      ResidentKeywords keywords =
          new ResidentKeywords(field, view.getSegments(), view.getKeywords(field), missingTerm);
      return keywords.hasOneDictionary() ? keywords : null;
    } catch (NotResidentException _) {
      return null;
    }
  }

  private boolean hasOneDictionary() {
    return segments.stream()
        .allMatch(segment -> getColumn(segment).getDictionary().equals(dictionary));
  }

  String getField() {
    return field;
  }

  PerSegment<KeywordColumn> getColumns() {
    return columns;
  }

  KeywordColumn getColumn(LeafReaderContext leaf) {
    return getColumn(segments.get(leaf.ord));
  }

  private KeywordColumn getColumn(Segment segment) {
    return Objects.requireNonNull(columns.get(segment));
  }

  long getDictionaryId() {
    return dictionary.getId();
  }

  int getCodeCount() {
    return spareCode + 1;
  }

  BytesRef getTerm(long code) {
    return code == spareCode
        ? Objects.requireNonNull(missingTerm)
        : dictionary.getTerms(new int[] {(int) code}, 1).getFirst();
  }

  ValueSource.Values openCodes(LeafReaderContext leaf) {
    KeywordColumn column = getColumn(leaf);
    return new ValueSource.Values() {
      private final int[] document = new int[1];
      private KeywordRows codes = column.readRows(document, 0);
      private int position;
      private int valueCount;

      @Override
      public int advance(int doc) {
        document[0] = doc;
        codes = column.readRows(document, 1);
        position = codes.getStart(0);
        valueCount = codes.getEnd(0) - position;
        return valueCount == 0 && missingTerm != null ? 1 : valueCount;
      }

      @Override
      public long nextCode() {
        return valueCount == 0 ? missingCode : codes.getCode(position++);
      }

      @Override
      public double nextDouble() {
        throw new IllegalStateException("a keyword column has no numbers");
      }
    };
  }
}
