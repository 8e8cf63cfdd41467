package io.cedarline.shard.host;

import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Transport;
import io.cedarline.shard.MappingRegistry;
import io.cedarline.shard.ShardBudget;
import io.cedarline.shard.ShardListener;
import io.cedarline.shard.ShardOptions;
import io.cedarline.shard.housekeeping.ClusterClock;
import io.cedarline.shard.housekeeping.MajorityClock;
import io.cedarline.shard.housekeeping.SnapshotThrottle;
import io.cedarline.shard.view.IndexCatalog;
import io.cedarline.shard.view.ViewRegistry;
import java.util.List;

/** What the replicas of one node share. Each part is thread-safe. */
record HostServices(
    NodeRuntime runtime,
    ShardOptions options,
    Transport transport,
    MappingRegistry mappingRegistry,
    IndexCatalog catalog,
    ViewRegistry viewRegistry,
    ShardBudget writeBudget,
    ShardBudget getBudget,
    ShardBudget analysisBudget,
    SnapshotThrottle snapshotThrottle,
    MajorityClock majorityClock,
    ClusterClock clusterClock,
    List<ShardListener> listeners) {}
