package io.cedarline.cluster.simulation;

import io.cedarline.cluster.ClusterConfig;
import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.NodePorts;
import io.cedarline.cluster.startup.RequestWarmer;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.LevelRange;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.transport.Transport;
import io.cedarline.metadata.group.LocalState;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.search.index.InMemorySearchIndexStore;
import io.cedarline.shardhost.DiskExportFiles;
import io.cedarline.storage.disk.SimulatedDisk;
import io.cedarline.storage.document.DocumentStore;
import io.cedarline.storage.document.DocumentStores;
import io.cedarline.storage.document.InMemoryDocumentStore;
import io.cedarline.storage.log.DurableLogStore;
import io.cedarline.storage.log.LogStore;
import io.cedarline.storage.log.LogStoreOptions;
import io.cedarline.storage.log.RestartMarker;
import io.cedarline.transport.AdmittingTransport;
import io.cedarline.transport.HostAndPort;
import io.cedarline.transport.LocalNode;
import io.cedarline.transport.NodeRun;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One machine: its disks, and the process that runs on them. The scheduler's thread owns it. */
public final class SimulatedNode {
  public static final String LOST_NAME_MESSAGE = "the process has lost its node name";
  static final Path DATA_DIRECTORY = Path.of("/data");

  private static final Path RUNTIME_DIRECTORY = Path.of("/run");

  /** The content of a machine's data disk at one moment. */
  public record Backup(SimulatedDisk disk, InMemorySearchIndexStore searchIndices) {}

  private final SimulatedCluster cluster;
  private final NodeId id;
  private final Function<List<NodeRole>, ClusterConfig> configFactory;
  private ClusterConfig config;

  private LevelRange supportedLevels = LevelRange.SUPPORTED;
  private Duration wallClockOffset = Duration.ZERO;
  private @Nullable UUID clusterUuid;
  private SimulatedDisk disk;
  private SimulatedDisk markerDisk;
  private InMemorySearchIndexStore searchIndices;
  private @Nullable SimulatedRuntime runtime;
  private @Nullable DocumentStores documentStores;
  private AtomicBoolean storesOverloaded = new AtomicBoolean();
  private @Nullable LogStore logStore;
  private @Nullable ClusterNode process;
  private @Nullable CompletableFuture<Void> startup;

  SimulatedNode(
      SimulatedCluster cluster, NodeId id, Function<List<NodeRole>, ClusterConfig> configFactory) {
    this.cluster = cluster;
    this.id = id;
    this.configFactory = configFactory;
    setRoles(NodeRole.ALL);
    markerDisk = createDisk();
    wipeDisk();
  }

  private SimulatedDisk createDisk() {
    return new SimulatedDisk(cluster.getScheduler().createRandom());
  }

  /** Configures the roles of later processes. */
  public void setRoles(List<NodeRole> roles) {
    config = configFactory.apply(roles);
  }

  /** Selects the release that later processes run. */
  public void setSupportedLevels(LevelRange levels) {
    supportedLevels = levels;
  }

  /** Configures {@code cluster-uuid}. A running process gets it without the restart. */
  public void setClusterUuid(UUID newClusterUuid) {
    clusterUuid = newClusterUuid;
    if (isRunning()) {
      process.setClusterUuid(newClusterUuid);
    }
  }

  /** Sets the clock error with which later processes start. */
  public void setWallClockOffset(Duration offset) {
    wallClockOffset = offset;
  }

  /** Starts a process, always with the same configuration. It does not wait for its recovery. */
  public void start() {
    requireStopped();
    SimulatedRuntime newRuntime = new SimulatedRuntime(cluster.getScheduler(), id.name());
    newRuntime.setSupportedLevels(supportedLevels);
    newRuntime.shiftWallClock(wallClockOffset);
    LocalState.loadFeatureLevel(disk, config.getMetadataDirectory(), newRuntime.getFeatureLevel());
    runtime = newRuntime;
    markerDisk.createDirectories(RUNTIME_DIRECTORY);
    RandomGenerator random = runtime.createRandom();
    storesOverloaded = new AtomicBoolean();
    documentStores =
        new DocumentStores(
            disk,
            DATA_DIRECTORY.resolve("stores"),
            directory -> new InMemoryDocumentStore(disk, directory, random, storesOverloaded::get));
    RestartMarker marker =
        new RestartMarker(markerDisk, RUNTIME_DIRECTORY.resolve("marker"), new UUID(0, 0));
    LocalState.discardFirstLevelMarker(disk, config.getMetadataDirectory(), marker);
    logStore =
        DurableLogStore.open(
            runtime, disk, DATA_DIRECTORY.resolve("log"), marker, LogStoreOptions.createMinimal());
    NodeId host = new NodeId(HostAndPort.parse(config.address()).host());
    Transport transport = cluster.getNetwork().createTransport(host, runtime);
    NodePorts ports =
        new NodePorts(
            runtime,
            cluster.verifiesIdentities() ? new AdmittingTransport(id, transport) : transport,
            disk,
            logStore,
            documentStores,
            searchIndices,
            cluster.getSink().createClient(runtime));
    process = new ClusterNode(config, ports);
    if (clusterUuid != null) {
      process.setClusterUuid(clusterUuid);
    } else if (cluster.getNodes().contains(this)) {
      process.getMetadata().addListener(cluster::configureClusterUuid);
    }
    if (ports.transport() instanceof AdmittingTransport admitting) {
      admitting.verifyIdentities(describeLocalNode());
    }
    startup = process.start(RequestWarmer.NONE);
  }

  private LocalNode describeLocalNode() {
    return new LocalNode(
        NodeRun.of(process.getInfo(), logStore.getRunNumber()),
        logStore.getLastRunNumbers(),
        runtime,
        disk,
        config.getMetadataDirectory().resolve("runs"),
        process.getMetadata()::getState,
        reason -> {
          markerDisk = createDisk();
          try {
            logStore.markSuperseded();
          } finally {
            runtime.reportFatalError(LOST_NAME_MESSAGE, new IllegalStateException(reason));
          }
        },
        logStore::markRolledBack);
  }

  /** Ends the process, as kill -9 does. */
  public void kill() {
    runtime.crash();
    disk.killProcess();
    markerDisk.killProcess();
    searchIndices.crash();
  }

  /** Ends the process, and loses unsynced data and the restart marker. */
  public void losePower() {
    kill();
    disk.losePower();
    markerDisk = createDisk();
  }

  public void wipeDisk() {
    requireStopped();
    disk = createDisk();
    searchIndices = new InMemorySearchIndexStore(new DiskExportFiles(disk));
  }

  public Backup createBackup() {
    return copyBackup(new Backup(disk, searchIndices));
  }

  public void restoreBackup(Backup backup) {
    requireStopped();
    Backup restored = copyBackup(backup);
    disk = restored.disk;
    searchIndices = restored.searchIndices;
  }

  private static Backup copyBackup(Backup backup) {
    SimulatedDisk copy = backup.disk.copy();
    return new Backup(copy, backup.searchIndices.copy(new DiskExportFiles(copy)));
  }

  private void requireStopped() {
    if (isRunning()) {
      throw new IllegalStateException("node [" + id + "] is running");
    }
  }

  public boolean isRunning() {
    return runtime != null && !runtime.isCrashed();
  }

  /** Returns whether the process has recovered its replicas, and throws if that failed. */
  public boolean isStarted() {
    if (!isRunning() || !startup.isDone()) {
      return false;
    }
    startup.join();
    return true;
  }

  public NodeId getId() {
    return id;
  }

  /** Returns the latest process. The futures of a killed process never complete. */
  public ClusterNode getProcess() {
    return process;
  }

  public SimulatedRuntime getRuntime() {
    return runtime;
  }

  /** Returns the document store of {@code shardId}, which the latest process must host. */
  public DocumentStore getDocumentStore(ShardId shardId) {
    return documentStores.open(shardId);
  }

  /** Returns the flag that makes all document stores of the latest process report overload. */
  public AtomicBoolean getOverloadFlag() {
    return storesOverloaded;
  }

  /** Returns the log store of the latest process. */
  public LogStore getLogStore() {
    return logStore;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }
}
