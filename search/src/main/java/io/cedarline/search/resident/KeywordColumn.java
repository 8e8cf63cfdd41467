package io.cedarline.search.resident;

/**
 * The keyword doc values of one field of one segment, as codes of a dictionary, whether or not they
 * are in memory.
 */
public sealed interface KeywordColumn
    permits ArrayKeywordColumn, DocValuesKeywordColumn, ColumnProjector.Keywords {
  TermDictionary getDictionary();

  boolean hasOneValuePerDocument();

  /** As {@link NumericColumn#readRows}. */
  KeywordRows readRows(int[] documents, int count);
}
