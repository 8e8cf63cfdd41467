package io.cedarline.cluster.search;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.shard.ShardView;
import java.util.Comparator;
import java.util.List;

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
}
