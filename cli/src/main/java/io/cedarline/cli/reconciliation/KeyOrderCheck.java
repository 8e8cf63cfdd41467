package io.cedarline.cli.reconciliation;

import io.cedarline.cli.reconciliation.TextModel.Occurrence;
import io.cedarline.cli.workload.Listing;
import io.cedarline.cli.workload.Sort;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/** Checks hits that are sorted by a field or a distance. Ties may break either way. */
record KeyOrderCheck(List<Hit> hits, ToDoubleFunction<Listing> ascendingKey, double tolerance)
    implements OrderCheck {
  static KeyOrderCheck ofField(List<Hit> hits, Sort.ByField sort) {
    int sign = sort.isDescending() ? -1 : 1;
    return new KeyOrderCheck(hits, listing -> (double) (sign * sort.field().getValue(listing)), 0);
  }

  static KeyOrderCheck ofDistance(List<Hit> hits, Sort.ByDistance sort) {
    return new KeyOrderCheck(
        hits,
        listing -> FilterModel.computeDistanceMeters(sort.origin(), listing.location()),
        2 * FilterModel.DISTANCE_TOLERANCE_METERS);
  }

  @Override
  public void checkHits(Consumer<String> problems) {
    for (int rank = 1; rank < hits.size(); rank++) {
      if (sortsBefore(hits.get(rank).listing(), hits.get(rank - 1).listing())) {
        problems.accept("hit " + hits.get(rank).json() + " is out of order");
      }
    }
  }

  @Override
  public void checkOmitted(
      AnalyzedListing listing, List<Occurrence> occurrences, Consumer<String> problems) {
    if (sortsBefore(listing, hits.getLast().listing())) {
      problems.accept(
          "hit %s displaces a better one, [%s]".formatted(hits.getLast().json(), listing.id()));
    }
  }

  private boolean sortsBefore(AnalyzedListing first, AnalyzedListing second) {
    return ascendingKey.applyAsDouble(first.listing()) + tolerance
        < ascendingKey.applyAsDouble(second.listing());
  }
}
