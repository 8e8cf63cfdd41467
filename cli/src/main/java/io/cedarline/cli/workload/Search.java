package io.cedarline.cli.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search, in a form from which both its request and its expected answer are derived. */
public record Search(
    SearchKind kind,
    @Nullable TextQuery text,
    List<Filter> filters,
    Sort sort,
    List<Facet> facets) {
  public static final int PAGE_SIZE = 24;

  private static final List<Filter> ONLY_ACTIVE =
      List.of(Filter.Terms.of(KeywordField.STATUS, Listing.ACTIVE));

  public static Search ofActiveListings(SearchKind kind) {
    return new Search(kind, null, ONLY_ACTIVE, Sort.RELEVANCE, List.of());
  }

  public Search withText(TextQuery newText) {
    return new Search(kind, newText, filters, sort, facets);
  }

  /** Returns this search with further filters. */
  public Search withFilters(Filter... additions) {
    List<Filter> all = Stream.concat(filters.stream(), Stream.of(additions)).toList();
    return new Search(kind, text, all, sort, facets);
  }

  public Search withSort(Sort newSort) {
    return new Search(kind, text, filters, newSort, facets);
  }

  /** A search with facets also asks for the exact total. */
  public Search withFacets(Facet... newFacets) {
    return new Search(kind, text, filters, sort, List.of(newFacets));
  }

  /** Returns the request body. */
  public ObjectNode toJson() {
    return SearchRenderer.renderSearch(this);
  }
}
