package io.cedarline.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.common.file.Directories;
import io.cedarline.launcher.support.ClusterAccess;
import io.cedarline.launcher.support.ProgressBar;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import io.cedarline.storage.log.RestoreRecord;
import io.cedarline.storage.log.RestoreRecord.Evidence;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes and a queue process on loopback. It reuses existing data, and never restarts a
 * process by itself. Thread-safe; {@link #close} may interrupt {@link #start} from another thread.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration FORMATION_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** How long a restart waits for all replicas, before it reports the cluster as it is. */
  private static final String RECOVERY_TIMEOUT = "45s";

  private final ClusterSpec spec;
  private final List<ManagedProcess> nodes;
  private final ManagedProcess queue;
  private final ClusterAccess access;
  private final ApiClient client;
  private final ClusterFile clusterFile;
  private final Disk.Lock directoryLock;
  private boolean closed;

  /** Locks the directory, and starts nothing yet. */
  public LocalCluster(ClusterSpec spec) throws IOException {
    this(spec, null);
  }

  /** With {@code proxies}, the nodes reach each other only through those. */
  public LocalCluster(ClusterSpec spec, @Nullable LinkProxies proxies) throws IOException {
    this.spec = spec;
    String firstUnusedName = ClusterSpec.getNodeName(spec.nodeCount());
    if (Files.exists(spec.directory().resolve(firstUnusedName))) {
      throw new IllegalArgumentException(
          "[%s] has the data of node [%s], so it needs more than %d nodes"
              .formatted(spec.directory(), firstUnusedName, spec.nodeCount()));
    }
    Directories.createMissingDirectory(spec.directory().resolve("logs"));
    directoryLock = new FileSystemDisk().lock(spec.directory().resolve("cluster.lock"));
    access = spec.prepareAccess();
    List<ManagedProcess> createdNodes = new ArrayList<>();
    for (int index = 0; index < spec.nodeCount(); index++) {
      createdNodes.add(spec.createNode(index, access, proxies));
    }
    nodes = List.copyOf(createdNodes);
    queue = spec.createQueue(access);
    client =
        new ApiClient(nodes.stream().map(ManagedProcess::getUrl).toList(), access.nodeSettings());
    clusterFile = new ClusterFile(spec.directory().resolve("cluster.json"));
  }

  public ClusterAccess getAccess() {
    return access;
  }

  public List<ManagedProcess> getNodes() {
    return nodes;
  }

  public ManagedProcess getQueue() {
    return queue;
  }

  /** Returns the nodes, then the queue. */
  public List<ManagedProcess> getProcesses() {
    return Stream.concat(nodes.stream(), Stream.of(queue)).toList();
  }

  /** Returns a client that uses any node that is running. */
  public ApiClient getClient() {
    return client;
  }

  /** Starts all processes, forms the cluster if it is new, and writes {@code cluster.json}. */
  public void start(PrintWriter progressOutput) throws IOException, InterruptedException {
    // Up to release 0.3.0, the record is empty.
    Path uuidRecord = spec.directory().resolve("bootstrapped");
    if (Files.exists(uuidRecord)
        && nodes.stream().noneMatch(node -> Files.exists(node.getDataDirectory().resolve("log")))) {
      throw new IOException(
          "no node in [%s] has the data of its cluster; restore their directories, or delete [%s] to form a new cluster"
              .formatted(spec.directory(), uuidRecord));
    }
    String recordedUuid = Files.exists(uuidRecord) ? Files.readString(uuidRecord).strip() : "";
    if (!recordedUuid.isEmpty()) {
      configureClusterUuid(recordedUuid);
    }
    launchProcesses();
    try (ProgressBar progress = new ProgressBar(progressOutput, "Starting", nodes.size() + 1)) {
      for (ManagedProcess process : getProcesses()) {
        process.awaitReady();
        progress.advance(1);
      }
    }
    resolveRestoreRecords(progressOutput);
    if (recordedUuid.isEmpty()) {
      // A second bootstrap could form a new cluster from nodes that have lost their disks.
      String clusterUuid = Files.exists(uuidRecord) ? readStoredUuid() : bootstrapCluster();
      Files.writeString(uuidRecord, clusterUuid + "\n");
      configureClusterUuid(clusterUuid);
      restartEmptyNodes();
    }
    for (ManagedProcess node : nodes) {
      sendUntilAvailable(
          node.getClient(), "GET", "/_cluster/health?timeout=2s&wait_for_nodes=" + nodes.size());
    }
    // A cluster with fewer nodes than copies never turns green.
    client.get(
        "/_cluster/health?wait_for_status=yellow&wait_for_no_initializing_shards&timeout="
            + RECOVERY_TIMEOUT);
    clusterFile.write(nodes, queue);
  }

  /** A copy of every node lacks no peer, so its sole voters need not wait for an operator. */
  private void resolveRestoreRecords(PrintWriter output) throws IOException {
    for (Evidence evidence : Evidence.values()) {
      List<Path> records =
          nodes.stream()
              .map(node -> node.getDataDirectory().resolve("log", evidence.fileName))
              .filter(Files::exists)
              .toList();
      for (Path record : records) {
        if (evidence == Evidence.COPIED && records.size() == nodes.size()) {
          Files.delete(record);
        } else {
          output.println(new RestoreRecord(evidence, record).describeEffect());
        }
      }
    }
    output.flush();
  }

  private String bootstrapCluster() throws IOException, InterruptedException {
    return sendUntilAvailable(nodes.getFirst().getClient(), "POST", "/_cluster/bootstrap")
        .path("cluster_uuid")
        .asText();
  }

  private static Optional<String> findClusterUuid(ManagedProcess node) throws IOException {
    return Optional.of(node.getClient().get("/").requireSuccess().path("cluster_uuid").asText())
        .filter(clusterUuid -> !clusterUuid.equals("_na_"));
  }

  private String readStoredUuid() throws IOException {
    NavigableSet<String> clusterUuids = new TreeSet<>();
    for (ManagedProcess node : nodes) {
      findClusterUuid(node).ifPresent(clusterUuids::add);
    }
    if (clusterUuids.size() != 1) {
      throw new IOException(
          "the nodes in [%s] must have the data of one cluster, but have that of %s"
              .formatted(spec.directory(), clusterUuids));
    }
    return clusterUuids.first();
  }

  private void configureClusterUuid(String clusterUuid) {
    nodes.forEach(node -> node.addArgument("--cluster-uuid=" + clusterUuid));
  }

  /** A bootstrap reaches only the seeds. */
  private void restartEmptyNodes() throws IOException, InterruptedException {
    for (ManagedProcess node : nodes) {
      if (findClusterUuid(node).isEmpty()) {
        restartNode(node);
      }
    }
    for (ManagedProcess node : nodes) {
      node.awaitReady();
    }
  }

  private synchronized void restartNode(ManagedProcess node) throws IOException {
    node.kill();
    if (!closed) {
      node.start();
    }
  }

  private synchronized void launchProcesses() throws IOException {
    if (closed) {
      throw new IOException("the cluster is closed");
    }
    clusterFile.delete();
    // Otherwise the readiness checks and the bootstrap could reach another program.
    int portCount = ClusterSpec.countPorts(nodes.size());
    OptionalInt usedPort = Ports.findUsedPort(spec.basePort(), portCount);
    if (usedPort.isPresent()) {
      throw new IOException(
          "port %d is in use; the cluster needs %d free ports from its base port"
              .formatted(usedPort.getAsInt(), portCount));
    }
    for (ManagedProcess process : getProcesses()) {
      process.start();
    }
  }

  private JsonNode sendUntilAvailable(ApiClient target, String method, String path)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + FORMATION_TIMEOUT.toNanos();
    while (true) {
      for (ManagedProcess process : getProcesses()) {
        process.checkAlive();
      }
      ApiResponse response = target.send(method, path, null);
      boolean isTransient = response.status() == 408 || response.status() >= 503;
      if (!isTransient || System.nanoTime() - deadlineNanos > 0) {
        return response.requireSuccess();
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Stops the processes with SIGTERM, and kills those that take too long. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    List<ManagedProcess> running = getProcesses().stream().filter(ManagedProcess::isAlive).toList();
    running.forEach(ManagedProcess::requestStop);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (ManagedProcess process : running) {
      process.awaitStop(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    try (directoryLock) {
      clusterFile.delete();
    }
  }
}
