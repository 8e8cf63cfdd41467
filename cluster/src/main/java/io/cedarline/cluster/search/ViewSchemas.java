package io.cedarline.cluster.search;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.shard.ShardView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the schema by which the views of one index are searched. */
record ViewSchemas(MetadataClient metadata) {
  /**
   * Returns the latest schema of the generation. It suits every view, because fields are only
   * added, and it knows a field whose mapping was acknowledged after the views were taken.
   */
  IndexSchema findLatestSchema(List<ShardView> views) {
    IndexSchema latest =
        views.stream()
            .map(ShardView::getSchema)
            .max(Comparator.comparingLong(schema -> schema.getDefinition().version()))
            .orElseThrow();
    return metadata
        .getState()
        .findIndex(latest.getDefinition().uuid())
        .flatMap(index -> index.findDefinition(latest.getDefinition().generation()))
        .filter(definition -> definition.version() > latest.getDefinition().version())
        .map(IndexSchema::of)
        .orElse(latest);
  }

  /**
   * The types of a generation that a rollover has replaced are unknown, so they may differ. A
   * scroll passes only exact sort values, so it never needs rounding.
   */
  boolean mayRoundDifferently(SearchRequest search, PointInTimeId pointInTime) {
    if (pointInTime.getIndexUuids().size() < 2) {
      return false;
    }
    ClusterState state = metadata.getState();
    List<Optional<IndexDefinition>> definitions =
        pointInTime.parts().stream()
            .map(
                part ->
                    state
                        .findIndex(part.indexUuid())
                        .flatMap(index -> index.findDefinition(part.generation())))
            .distinct()
            .toList();
    return pointInTime.scroll()
        || definitions.stream().anyMatch(Optional::isEmpty)
        || SortFieldTypes.haveDifferentRounding(
            search, definitions.stream().map(Optional::orElseThrow).toList());
  }
}
