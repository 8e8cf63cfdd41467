package io.cedarline.server.index;

import io.cedarline.cluster.fence.Fences;
import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.metadata.Resolved;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.http.RestRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Resolves the indices of a request that reads their metadata. Thread-safe. */
public record MetadataReader(MetadataClient metadata, Fences fences) {
  /** With {@code local=true} the state is this node's own, however old it is. */
  public CompletableFuture<Resolved<List<IndexMetadata>>> resolveIndices(RestRequest request) {
    IndexSelection selection = IndexSelection.parseMetadataRead(request);
    return request.getParameters().getBoolean("local", false)
        ? metadata.resolveWithState(selection::resolve)
        : fences.resolveForRead(selection.createLookup(), IndexMetadata::getUuids);
  }
}
