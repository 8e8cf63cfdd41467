package io.cedarline.search.sort;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.sort.SortKey.ParsedValue;
import java.io.IOException;
import java.util.Locale;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.SimpleFieldComparator;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Creates the sort keys whose values are strings, in the order of their UTF-8 bytes. */
final class KeywordSortKeys {
  private static final BytesRef LEAST_TERM = new BytesRef();

  /** UTF-8 has no such byte. */
  private static final BytesRef GREATEST_TERM = new BytesRef(new byte[] {(byte) 0xff});

  private KeywordSortKeys() {}

  static SortKey compile(String field, SortClause.Field clause) {
    SortedSetSelector.Type selector =
        switch (clause.mode()) {
          case MIN -> SortedSetSelector.Type.MIN;
          case MAX -> SortedSetSelector.Type.MAX;
          case SUM, AVG, MEDIAN ->
              throw CompileContext.createError(
                  "sort mode [%s] requires a numeric field, but [%s] is a keyword"
                      .formatted(clause.mode().name().toLowerCase(Locale.ROOT), clause.name()));
        };
    if (clause.missingValue() == null) {
      Object missing = clause.isMissingGreatest() ? SortField.STRING_LAST : SortField.STRING_FIRST;
      return createKey(new SortedSetSortField(field, clause.descending(), selector, missing));
    }
    BytesRef substitute = new BytesRef(clause.missingValue().asText());
    FieldComparatorSource source =
        new FieldComparatorSource() {
          @Override
          public FieldComparator<?> newComparator(
              String name, int hitCount, Pruning pruning, boolean reversed) {
            return new SubstitutingComparator(name, hitCount, selector, substitute);
          }
        };
    return new SortKey(
        new SortField(field, source, clause.descending()),
        KeywordSortKeys::formatValue,
        after -> new ParsedValue(after.isNull() ? substitute : new BytesRef(after.asText())),
        LEAST_TERM,
        GREATEST_TERM);
  }

  static SortKey createKey(SortField field) {
    boolean isMissingGreatest = SortField.STRING_LAST.equals(field.getMissingValue());
    return new SortKey(
        field,
        KeywordSortKeys::formatValue,
        after -> new ParsedValue(after.isNull() ? null : new BytesRef(after.asText())),
        isMissingGreatest ? LEAST_TERM : null,
        isMissingGreatest ? null : GREATEST_TERM);
  }

  private static JsonNode formatValue(@Nullable Object value) {
    return value == null
        ? NullNode.getInstance()
        : TextNode.valueOf(((BytesRef) value).utf8ToString());
  }

  /** Lucene's comparators put missing strings first or last; this one substitutes a value. */
  private static final class SubstitutingComparator extends SimpleFieldComparator<BytesRef> {
    private final String field;
    private final SortedSetSelector.Type selector;
    private final BytesRef substitute;
    private final BytesRef[] slots;
    private SortedDocValues values = DocValues.emptySorted();
    private BytesRef bottom = new BytesRef();
    private BytesRef top = new BytesRef();

    SubstitutingComparator(
        String field, int hitCount, SortedSetSelector.Type selector, BytesRef substitute) {
      this.field = field;
      this.selector = selector;
      this.substitute = substitute;
      slots = new BytesRef[hitCount];
    }

    @Override
    protected void doSetNextReader(LeafReaderContext leaf) throws IOException {
      values = SortedSetSelector.wrap(DocValues.getSortedSet(leaf.reader(), field), selector);
    }

    private BytesRef readValue(int document) throws IOException {
      return values.advanceExact(document) ? values.lookupOrd(values.ordValue()) : substitute;
    }

    @Override
    public int compare(int firstSlot, int secondSlot) {
      return slots[firstSlot].compareTo(slots[secondSlot]);
    }

    @Override
    public void setTopValue(BytesRef value) {
      top = value;
    }

    @Override
    public void setBottom(int slot) {
      bottom = slots[slot];
    }

    @Override
    public int compareTop(int document) throws IOException {
      return top.compareTo(readValue(document));
    }

    @Override
    public int compareBottom(int document) throws IOException {
      return bottom.compareTo(readValue(document));
    }

    @Override
    public void copy(int slot, int document) throws IOException {
      slots[slot] = BytesRef.deepCopyOf(readValue(document));
    }

    @Override
    public BytesRef value(int slot) {
      return slots[slot];
    }
  }
}
