package io.cedarline.server.search;

import io.cedarline.cluster.search.SearchOptions;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.server.index.IndexSelection;

/** One parsed search: where, what and how. */
record SearchCall(IndexSelection indices, SearchRequest request, SearchOptions options) {}
