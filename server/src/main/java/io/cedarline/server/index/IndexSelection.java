package io.cedarline.server.index;

import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.http.RestRequest;
import java.util.List;
import java.util.Objects;

/** The indices that a request names in its path; all of them if it names none. */
public record IndexSelection(String expression, boolean ignoreUnavailable, boolean allowNoIndices) {
  public static final List<String> PARAMETERS =
      List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards");

  public static IndexSelection parse(RestRequest request) {
    // No index is closed or hidden, so these values all select the same ones.
    request
        .getParameters()
        .getChoice("expand_wildcards", "open", "all", "open,closed", "open,hidden");
    return new IndexSelection(
        Objects.requireNonNullElse(request.findPathParameter("index"), "_all"),
        request.getParameters().getBoolean("ignore_unavailable", false),
        request.getParameters().getBoolean("allow_no_indices", true));
  }

  public List<IndexMetadata> resolve(ClusterState state) {
    List<IndexMetadata> indices = IndexNames.resolveAll(state, expression, ignoreUnavailable);
    if (indices.isEmpty() && !allowNoIndices) {
      throw IndexNames.createNotFoundError(expression);
    }
    return indices;
  }
}
