package io.cedarline.search.batch;

import io.cedarline.search.resident.ColumnProjector;
import io.cedarline.search.resident.ResidentView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which columns a scan of all matches reads from projections on its cover. */
final class ProjectionPlanner {
  private static final int MIN_DOCUMENT_COUNT = 2048;

  /** A set with more than one in this many documents reads whole columns as fast. */
  private static final int MIN_INDEX_TO_SET_RATIO = 6;

  /** If fewer than one in this many members are read, they miss the cache in a projection too. */
  private static final int MAX_SET_TO_READ_RATIO = 64;

  private final ResidentView view;
  private final @Nullable ColumnProjector projector;
  private final long coverCount;

  ProjectionPlanner(ResidentView view, List<SetFilter> cover, boolean isCoverCached) {
    this.view = view;
    coverCount = AndFilter.countDocuments(cover);
    SetFilter set = cover.getFirst();
    boolean isProjectable =
        isCoverCached
            && cover.size() == 1
            && coverCount >= MIN_DOCUMENT_COUNT
            && coverCount * MIN_INDEX_TO_SET_RATIO <= view.getMaxDoc();
    projector = isProjectable ? new ColumnProjector(view, set.getKey(), set.getSets()) : null;
  }

  /** Returns null unless projections help to read the members that match {@code filter}. */
  @Nullable ColumnProjector findProjector(AndFilter filter) {
    return filter.estimateCount() * MAX_SET_TO_READ_RATIO >= coverCount ? projector : null;
  }

  /** Returns an equivalent of {@code filter} that takes only members of the cover. */
  AndFilter projectFilter(AndFilter filter) throws IOException {
    List<Filter> sets = filter.getRequired().stream().filter(Filter::isUnionOfSets).toList();
    ColumnProjector usable = findProjector(new AndFilter(sets, List.of(), view.getMaxDoc()));
    if (usable == null) {
      return filter;
    }
    List<Filter> required = new ArrayList<>();
    for (Filter clause : filter.getRequired()) {
      required.add(clause instanceof ColumnFilter column ? column.projectColumns(usable) : clause);
    }
    return new AndFilter(required, filter.getExcluded(), view.getMaxDoc());
  }
}
