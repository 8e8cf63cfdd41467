package io.cedarline.search.aggregation;

import io.cedarline.search.resident.KeywordColumn;
import io.cedarline.search.resident.KeywordRows;
import io.cedarline.search.resident.NotResidentException;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TermDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The resident codes of a keyword field in all segments of a search. Immutable. */
final class ResidentKeywords {
  private final List<KeywordColumn> columns;
  private final TermDictionary dictionary;
  private final @Nullable BytesRef missingTerm;

  /** Above every code of the columns. It stands for a missing term that the dictionary lacks. */
  private final int spareCode;

  private final int missingCode;

  private ResidentKeywords(List<KeywordColumn> columns, @Nullable BytesRef missingTerm) {
    this.columns = columns;
    this.missingTerm = missingTerm;
    dictionary = columns.getFirst().getDictionary();
    int knownCode = missingTerm == null ? -1 : dictionary.findCode(missingTerm);
    spareCode = dictionary.getSize();
    missingCode = knownCode < 0 ? spareCode : knownCode;
  }

  /** Returns null if a column does not fit, or while segments change over to a new dictionary. */
  static @Nullable ResidentKeywords load(
      ResidentView view, String field, @Nullable BytesRef missingTerm) throws IOException {
    List<KeywordColumn> columns = new ArrayList<>();
    try {
      PerSegment<KeywordColumn> loaded = view.getKeywords(field);
      for (Segment segment : view.getSegments()) {
        columns.add(Objects.requireNonNull(loaded.get(segment)));
        if (!columns.getLast().getDictionary().equals(columns.getFirst().getDictionary())) {
          return null;
        }
      }
    } catch (NotResidentException _) {
      return null;
    }
    return new ResidentKeywords(columns, missingTerm);
  }

  KeywordColumn getColumn(LeafReaderContext leaf) {
    return columns.get(leaf.ord);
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
