package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the {@link Projection} of a column on a set.
 *
 * @param dictionaryId that of a keyword column's codes, which change if it is loaded again with
 *     another dictionary; {@link #NO_DICTIONARY} for a numeric column
 */
record ProjectionKey(SetKey<?> set, String field, long dictionaryId)
    implements OptionalKey<Projection> {
  static final long NO_DICTIONARY = 0;

  private static final int MIN_DOCUMENT_COUNT = 128;
  private static final int MIN_REUSE_COUNT = 2;

  /** Returns the projections on {@code sets}, which belong to {@link #set}. Any may be absent. */
  PerSegment<Projection> getProjections(
      ResidentView view, PerSegment<? extends DocumentSet> sets, PerSegment<?> columns)
      throws IOException {
    return view.getOptionalValues(
        this,
        sets,
        (segment, members) ->
            members.getCount() < MIN_DOCUMENT_COUNT
                ? null
                : buildProjection(Objects.requireNonNull(columns.get(segment)), members));
  }

  private @Nullable Projection buildProjection(Object column, DocumentSet members) {
    return switch (column) {
      case ArrayNumericColumn numbers -> numbers.buildProjection(members.toArray());
      case ArrayKeywordColumn keywords ->
          keywords.getDictionary().getId() == dictionaryId
              ? keywords.buildProjection(members.toArray())
              : null;
      default -> throw new NotResidentException("the column of field [" + field + "] is evicted");
    };
  }

  @Override
  public int getMinReuseCount() {
    return MIN_REUSE_COUNT;
  }

  @Override
  public void preload(ResidentView view) throws IOException {
    PerSegment<? extends DocumentSet> sets = set.findSets(view);
    if (sets != null) {
      getProjections(
          view,
          sets,
          dictionaryId == NO_DICTIONARY ? view.getNumbers(field) : view.getKeywords(field));
    }
  }

  @Override
  public long estimateBytes() {
    return set.estimateBytes();
  }
}
