package io.cedarline.search.aggregation;

import io.cedarline.search.resident.ColumnProjector;
import io.cedarline.search.resident.KeywordColumn;
import io.cedarline.search.resident.KeywordRows;
import io.cedarline.search.resident.NumericColumn;
import io.cedarline.search.resident.NumericRows;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field for the batches of one scan, through projections if the scan has them. The first
 * batch loads them. The collecting thread owns an instance.
 */
final class BatchColumns {
  private final CollectionContext context;
  private @Nullable PerSegment<NumericColumn> numbers;
  private @Nullable PerSegment<KeywordColumn> codes;

  BatchColumns(CollectionContext context) {
    this.context = context;
  }

  NumericRows readNumbers(String field, LeafReaderContext leaf, Rows rows) throws IOException {
    if (numbers == null) {
      ColumnProjector projector = context.findProjector();
      PerSegment<NumericColumn> columns = getView().getNumbers(field);
      numbers = projector == null ? columns : projector.projectNumbers(field, columns);
    }
    return getColumn(numbers, leaf).readRows(rows.documents, rows.count);
  }

  KeywordRows readCodes(ResidentKeywords keywords, LeafReaderContext leaf, Rows rows)
      throws IOException {
    if (codes == null) {
      ColumnProjector projector = context.findProjector();
      PerSegment<KeywordColumn> columns = keywords.getColumns();
      codes = projector == null ? columns : projector.projectKeywords(keywords.getField(), columns);
    }
    return getColumn(codes, leaf).readRows(rows.documents, rows.count);
  }

  private <C> C getColumn(PerSegment<C> columns, LeafReaderContext leaf) {
    return Objects.requireNonNull(columns.get(getView().getSegments().get(leaf.ord)));
  }

  private ResidentView getView() {
    return Objects.requireNonNull(context.getBatchSearcher()).getView();
  }
}
