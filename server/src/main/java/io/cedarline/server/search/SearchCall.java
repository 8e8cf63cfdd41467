package io.cedarline.server.search;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.distributedsearch.SearchOptions;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.server.index.IndexSelection;

/** One parsed search: where, what and how. */
record SearchCall(
    IndexSelection indices, SearchRequest request, Suggestions suggestions, SearchOptions options) {
  SearchCall {
    if (request.pointInTime() != null
        && (!indices.expression().equals("_all") || options.preference() != null)) {
      throw new CedarlineException(
          ErrorType.VALIDATION, "a search with [pit] cannot name indices or a [preference]");
    }
  }
}
