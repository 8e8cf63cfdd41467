package io.cedarline.cluster.index;

import io.cedarline.cluster.metadata.CommandTarget;
import io.cedarline.cluster.metadata.MetadataCommand;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.cluster.state.LoadRecord;
import java.util.List;
import java.util.UUID;

/** Deletes the record of a load, if the index has it. The load's documents stay. */
public record DeleteLoadRecord(String indexName, UUID loadId) implements MetadataCommand {
  @Override
  public List<CommandTarget> listTargets(ClusterState state) {
    return List.of();
  }

  @Override
  public ClusterState apply(ClusterState state, long epochMillis) {
    IndexMetadata index = IndexNames.resolveSingle(state, indexName);
    List<LoadRecord> loads =
        index.loads().stream().filter(load -> !load.loadId().equals(loadId)).toList();
    return state.toBuilder().putIndex(index.withLoads(loads)).build();
  }
}
