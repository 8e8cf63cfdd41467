package io.cedarline.server.index;

import io.cedarline.cluster.fence.Fences;
import io.cedarline.cluster.metadata.ListingLookup;
import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.metadata.Resolved;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.http.RestRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Resolves the indices of a request that reads their metadata. Thread-safe. */
public record MetadataReader(MetadataClient metadata, Fences fences) {
  /** With {@code local=true} the state is this node's own, however old it is. */
  public CompletableFuture<Resolved<List<IndexMetadata>>> resolveIndices(RestRequest request) {
    return resolveSelection(request, IndexSelection::createLookup);
  }

  /**
   * As {@link #resolveIndices}, for a response that lists aliases or mapped fields. No fence covers
   * a new alias or a dynamic field, so only the metadata leader can confirm the state.
   */
  public CompletableFuture<Resolved<List<IndexMetadata>>> resolveForListing(RestRequest request) {
    return resolveSelection(request, selection -> ListingLookup.of(selection::resolve));
  }

  private CompletableFuture<Resolved<List<IndexMetadata>>> resolveSelection(
      RestRequest request,
      Function<IndexSelection, ListingLookup<List<IndexMetadata>>> lookupFactory) {
    IndexSelection selection = IndexSelection.parseMetadataRead(request);
    return request.getParameters().getBoolean("local", false)
        ? metadata.resolveWithState(selection::resolve)
        : fences.resolveForRead(lookupFactory.apply(selection), IndexMetadata::getUuids);
  }
}
