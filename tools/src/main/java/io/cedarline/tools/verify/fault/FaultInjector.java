package io.cedarline.tools.verify.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.launcher.LinkProxies;
import io.cedarline.launcher.LocalCluster;
import io.cedarline.launcher.ManagedProcess;
import io.cedarline.tools.verify.client.Client;
import io.cedarline.tools.verify.client.Deadline;
import io.cedarline.tools.verify.client.Reply;
import io.cedarline.tools.verify.client.Session;
import io.cedarline.tools.verify.history.History;
import io.cedarline.tools.verify.history.Promise;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Injects one fault at a time, heals it, and waits until the cluster is green. Every kind of fault
 * occurs once before any repeats. It belongs to one thread.
 */
public final class FaultInjector {
  /** A signal takes effect some time after it is sent. */
  private static final Duration SIGNAL_DELAY = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final int dataNodeCount;
  private final LinkProxies proxies;
  private final NodeDisks disks;
  private final History history;
  private final Function<URI, Client> clientFactory;
  private final List<Fault> enabledFaults;
  private final SplittableRandom random;
  private final Consumer<String> log;
  private final List<Fault> upcomingFaults = new ArrayList<>();
  private final Map<Fault, Integer> counts = new EnumMap<>(Fault.class);

  /**
   * {@code clientFactory} creates a client that talks to one node only. The nodes after the first
   * {@code dataNodeCount} have only the role {@code search}.
   */
  public FaultInjector(
      LocalCluster cluster,
      int dataNodeCount,
      LinkProxies proxies,
      Path runtimeDirectory,
      History history,
      Function<URI, Client> clientFactory,
      Set<Fault> enabledFaults,
      SplittableRandom random,
      Consumer<String> log) {
    this.cluster = cluster;
    this.dataNodeCount = dataNodeCount;
    this.proxies = proxies;
    disks = new NodeDisks(runtimeDirectory);
    this.history = history;
    this.clientFactory = clientFactory;
    this.enabledFaults = enabledFaults.stream().sorted().toList();
    this.random = random;
    this.log = log;
  }

  public Map<Fault, Integer> getCounts() {
    return counts;
  }

  /** Injects faults until {@code end}, or until the cluster fails to recover. */
  public void injectUntil(Deadline end, Duration meanInterval) throws InterruptedException {
    try {
      while (true) {
        Thread.sleep(meanInterval.toMillis() / 2 + random.nextLong(meanInterval.toMillis() + 1));
        if (end.hasPassed()) {
          return;
        }
        if (upcomingFaults.isEmpty()) {
          upcomingFaults.addAll(enabledFaults);
          Collections.shuffle(upcomingFaults, random);
        }
        Fault fault = upcomingFaults.removeLast();
        counts.merge(fault, 1, Integer::sum);
        log.accept("fault " + fault);
        inject(fault);
        awaitGreen();
      }
    } catch (IOException e) {
      history.getFindings().check(Promise.RECOVERY, false, e::toString);
    }
  }

  /** Reports the processes that have exited by themselves. */
  public void checkProcesses() {
    for (ManagedProcess process : cluster.getProcesses()) {
      history
          .getFindings()
          .check(
              Promise.RECOVERY,
              process.isAlive(),
              () -> "process [" + process.getName() + "] has exited; see " + process.getLogFile());
    }
  }

  private void inject(Fault fault) throws IOException, InterruptedException {
    List<ManagedProcess> nodes = drawTargetNodes();
    ManagedProcess targetNode = nodes.getFirst();
    List<ManagedProcess> allButOne = nodes.subList(0, nodes.size() - 1);
    List<ManagedProcess> searchNodes = cluster.getNodes().stream().skip(dataNodeCount).toList();
    List<ManagedProcess> allNodes = Stream.concat(nodes.stream(), searchNodes.stream()).toList();
    switch (fault) {
      case KILL_NODE -> killTemporarily(List.of(targetNode));
      case KILL_TWO_NODES -> killTemporarily(nodes.subList(0, 2));
      case PAUSE_THEN_KILL -> {
        pauseTemporarily(targetNode);
        killTemporarily(List.of(nodes.get(1)));
      }
      case KILL_QUEUE -> killTemporarily(List.of(cluster.getQueue()));
      case KILL_ALL -> killTemporarily(cluster.getProcesses());
      case PAUSE_NODE -> pauseTemporarily(targetNode);
      case PAUSE_QUEUE -> pauseTemporarily(cluster.getQueue());
      case KILL_MAJORITY -> {
        kill(allButOne);
        probeWithoutMajority(nodes.getLast());
        start(allButOne);
      }
      case PAUSE_MAJORITY -> {
        pause(allButOne);
        Thread.sleep(SIGNAL_DELAY);
        probeWithoutMajority(nodes.getLast());
        resume(allButOne);
      }
      case KILL_IN_SUCCESSION -> {
        killTemporarily(List.of(targetNode));
        killTemporarily(List.of(nodes.get(1)));
      }
      case REBOOT_NODE -> reboot(List.of(targetNode));
      case REBOOT_ALL -> reboot(allNodes);
      case WIPE_DISK -> wipeDisks(List.of(targetNode));
      case OLD_DISK -> restoreOldDisk(targetNode);
      case ISOLATE_NODE -> isolateTemporarily(List.of(targetNode));
      case ISOLATE_MINORITY -> isolateTemporarily(drawMinority(nodes));
      case KILL_SEARCH_NODES -> killTemporarily(searchNodes);
      case WIPE_SEARCH_NODES -> wipeDisks(searchNodes);
      case PAUSE_SEARCH_NODE -> pauseTemporarily(drawNode(searchNodes));
      case ISOLATE_SEARCH_NODE -> isolateTemporarily(List.of(drawNode(searchNodes)));
      case OLD_SEARCH_DISK -> restoreOldDisk(drawNode(searchNodes));
      case ROLLING_RESTART -> {
        for (ManagedProcess node : allNodes) {
          log.accept("SIGTERM " + node.getName());
          node.checkAlive();
          node.requestStop();
          node.awaitStop(STOP_TIMEOUT);
          start(List.of(node));
        }
      }
    }
  }

  private ManagedProcess drawNode(List<ManagedProcess> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void wipeDisks(List<ManagedProcess> targetNodes)
      throws IOException, InterruptedException {
    kill(targetNodes);
    for (ManagedProcess targetNode : targetNodes) {
      disks.wipe(targetNode);
      log.accept("wiped " + targetNode.getName());
    }
    start(targetNodes);
  }

  /** Returns the data nodes in random order. Three times in four, the first one leads a shard. */
  private List<ManagedProcess> drawTargetNodes() throws InterruptedException {
    List<ManagedProcess> nodes = new ArrayList<>(cluster.getNodes().subList(0, dataNodeCount));
    Collections.shuffle(nodes, random);
    JsonNode replicas = listReplicas(nodes.getFirst());
    if (random.nextInt(4) != 0) {
      List<String> leaderNames = new ArrayList<>();
      for (JsonNode replica : replicas) {
        if (replica.path("prirep").asText().equals("p")) {
          leaderNames.add(replica.path("node").asText());
        }
      }
      for (int i = 0; i < nodes.size() && !leaderNames.contains(nodes.getFirst().getName()); i++) {
        Collections.rotate(nodes, 1);
      }
    }
    return nodes;
  }

  /** Prefers the replicas of the first shard of a random index. */
  private List<ManagedProcess> drawMinority(List<ManagedProcess> nodes)
      throws InterruptedException {
    Map<String, Set<String>> nodeNamesByIndex = new TreeMap<>();
    for (JsonNode replica : listReplicas(nodes.getFirst())) {
      if (replica.path("shard").asText().equals("0")) {
        nodeNamesByIndex
            .computeIfAbsent(replica.path("index").asText(), _ -> new HashSet<>())
            .add(replica.path("node").asText());
      }
    }
    List<Set<String>> replicaSets = new ArrayList<>(nodeNamesByIndex.values());
    Collections.shuffle(replicaSets, random.split());
    Set<String> preferredNames = replicaSets.stream().findFirst().orElse(Set.of());
    return nodes.stream()
        .sorted(Comparator.comparing(node -> !preferredNames.contains(node.getName())))
        .limit((nodes.size() - 1) / 2)
        .toList();
  }

  private JsonNode listReplicas(ManagedProcess node) throws InterruptedException {
    return createSession(node).send("GET", "/_cat/shards?format=json", "").body();
  }

  /** The other side has time to change metadata, and for the leases of searches to lapse. */
  private void isolateTemporarily(List<ManagedProcess> targetNodes) throws InterruptedException {
    List<String> names = targetNodes.stream().map(ManagedProcess::getName).toList();
    names.forEach(proxies::isolateNode);
    log.accept("isolated " + names);
    Thread.sleep(random.nextLong(10_000, 20_000));
    names.forEach(proxies::reconnectNode);
    log.accept("reconnected " + names);
  }

  private void killTemporarily(List<ManagedProcess> targetNodes)
      throws IOException, InterruptedException {
    kill(targetNodes);
    Thread.sleep(random.nextLong(2500));
    start(targetNodes);
  }

  /** Some pauses exceed the staleness bound of searches, and the timeouts of clients. */
  private void pauseTemporarily(ManagedProcess targetNode)
      throws IOException, InterruptedException {
    pause(List.of(targetNode));
    Thread.sleep(random.nextLong(300, 9000));
    resume(List.of(targetNode));
  }

  private void reboot(List<ManagedProcess> targetNodes) throws IOException, InterruptedException {
    kill(targetNodes);
    startWithoutMarkers(targetNodes);
  }

  private void restoreOldDisk(ManagedProcess targetNode) throws IOException, InterruptedException {
    kill(List.of(targetNode));
    disks.saveCopy(targetNode);
    start(List.of(targetNode));
    awaitGreen();
    Thread.sleep(random.nextLong(1000, 5000));
    kill(List.of(targetNode));
    disks.restoreCopy(targetNode);
    log.accept("restored the old disk of " + targetNode.getName());
    if (random.nextBoolean()) {
      startWithoutMarkers(List.of(targetNode));
    } else {
      start(List.of(targetNode));
    }
  }

  private void probeWithoutMajority(ManagedProcess survivor) throws InterruptedException {
    history.beginMajorityLoss();
    clientFactory.apply(survivor.getUrl()).probeWithoutMajority();
    history.endMajorityLoss();
  }

  private void kill(List<ManagedProcess> targetNodes) throws IOException {
    for (ManagedProcess targetNode : targetNodes) {
      targetNode.checkAlive();
      log.accept("SIGKILL " + targetNode.getName());
    }
    // In parallel, because each call waits for the exit.
    targetNodes.parallelStream().forEach(ManagedProcess::kill);
  }

  private void pause(List<ManagedProcess> targetNodes) throws IOException, InterruptedException {
    for (ManagedProcess targetNode : targetNodes) {
      targetNode.pause();
      log.accept("SIGSTOP " + targetNode.getName());
    }
  }

  private void resume(List<ManagedProcess> targetNodes) throws IOException, InterruptedException {
    for (ManagedProcess targetNode : targetNodes) {
      targetNode.resume();
      log.accept("SIGCONT " + targetNode.getName());
    }
  }

  private void startWithoutMarkers(List<ManagedProcess> nodes)
      throws IOException, InterruptedException {
    log.accept("removed the restart markers of the stopped nodes");
    disks.hideMarkers();
    start(nodes);
    disks.restoreMarkers();
  }

  private void start(List<ManagedProcess> processes) throws IOException, InterruptedException {
    for (ManagedProcess process : processes) {
      process.start();
    }
    for (ManagedProcess process : processes) {
      process.awaitReady();
      log.accept("started " + process.getName());
    }
  }

  /** Asks every node twice in a row, because one node's view may predate the fault. */
  private void awaitGreen() throws IOException, InterruptedException {
    List<ManagedProcess> nodes = cluster.getNodes();
    String path =
        "/_cluster/health?wait_for_status=green&timeout=2s&wait_for_nodes=" + nodes.size();
    Deadline deadline = Deadline.after(Session.RECOVERY_TIMEOUT);
    int greenCount = 0;
    while (greenCount < 2 * nodes.size()) {
      for (ManagedProcess process : cluster.getProcesses()) {
        process.checkAlive();
      }
      Reply reply = createSession(nodes.get(greenCount % nodes.size())).send("GET", path, "");
      greenCount = reply.isSuccessful() ? greenCount + 1 : 0;
      if (greenCount == 0 && deadline.hasPassed()) {
        throw new IOException("not green after " + Session.RECOVERY_TIMEOUT + ": " + reply);
      }
      if (greenCount == 0 || greenCount == nodes.size()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
    history.getFindings().countPassedCheck(Promise.RECOVERY);
    log.accept("green");
  }

  /** The session has its own generator, so that the number of polls does not change the faults. */
  private Session createSession(ManagedProcess node) {
    return new Session(
        List.of(node.getUrl()),
        cluster.getAccess().nodeSettings(),
        new SplittableRandom(0),
        history.getFindings());
  }
}
