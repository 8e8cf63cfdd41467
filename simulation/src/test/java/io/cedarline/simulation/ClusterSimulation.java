package io.cedarline.simulation;

import static io.cedarline.simulation.workload.Clients.INDEX;

import io.cedarline.cluster.feed.ConsumerStatus;
import io.cedarline.common.simulation.InvariantViolation;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.simulation.cluster.ClusterInspector;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.FaultInjector;
import io.cedarline.simulation.cluster.Machine;
import io.cedarline.simulation.history.FeedRecord;
import io.cedarline.simulation.history.History;
import io.cedarline.simulation.history.Invariant;
import io.cedarline.simulation.workload.Clients;
import io.cedarline.simulation.workload.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run: form a cluster, apply load and faults, let it heal, and check the history. */
final class ClusterSimulation {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration OVERRIDE_DELAY = Duration.ofSeconds(10);

  /** Long enough for every delayed request to arrive, and every document to expire. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(3);

  private final Set<String> excludedActions;
  private final Environment environment;
  private final SimulatedScheduler scheduler;
  private final RandomGenerator random;
  private final History history = new History();
  private final ClusterInspector inspector;
  private final FaultInjector faults;
  private final Operator operator;
  private final Clients clients;
  private final boolean forgetsOutcomes;
  private boolean loadRunning = true;

  /** {@code excludedActions} names faults and operations to leave out, to narrow a failure down. */
  ClusterSimulation(long seed, Set<String> excludedActions) {
    this.excludedActions = excludedActions;
    environment = new Environment(seed);
    scheduler = environment.getScheduler();
    random = environment.getRandom();
    inspector = new ClusterInspector(environment);
    faults = new FaultInjector(environment, history, inspector);
    operator = new Operator(environment, history);
    forgetsOutcomes = random.nextInt(4) == 0;
    clients = new Clients(environment, history, forgetsOutcomes || random.nextBoolean());
  }

  /** Runs the simulation and returns its trace hash. */
  long run() {
    formCluster();
    startLoad();
    scheduler.runFor(Duration.ofSeconds(environment.pick(10, 20, 30)));
    loadRunning = false;
    heal();
    checkFinalState();
    return scheduler.getTraceHash();
  }

  private void formCluster() {
    Machine first = environment.getMachines().getFirst();
    await(
        "the nodes do not start",
        () -> environment.getReadyMachines().equals(environment.getMachines()));
    CompletableFuture<Void> created = new CompletableFuture<>();
    first.getNode().bootstrap(List.of());
    await(
        "the cluster does not form",
        () -> environment.getLatestState().nodes().size() == environment.getMachines().size());
    operator.createIndex(forgetsOutcomes ? "4s" : "24h", () -> created.complete(null));
    await("the index is not created", created::isDone);
    operator.createInitialConsumers();
    await(
        "a consumer is not created", () -> history.feeds.stream().allMatch(FeedRecord::isCreated));
  }

  /** Each seed gets its own subset of the actions, and its own rate for each. */
  private void startLoad() {
    repeat(environment.pick(100, 300), clients::sendRandomWrites);
    repeat(500, clients::repeatOldWrite);
    repeat(200, clients::getRandomDocuments);
    if (random.nextInt(4) == 0 && !excludedActions.contains("search")) {
      repeat(1000, clients::searchAllDocuments);
    }
    repeatSometimes("reshard", 2, 10_000, operator::startReshard);
    repeatSometimes("rollover", 3, 15_000, operator::startRollover);
    repeatSometimes("repair", 3, 15_000, operator::startRepair);
    repeatSometimes("create-consumer", 2, 10_000, operator::createRandomConsumer);
    repeatSometimes("add-machine", 4, 20_000, faults::addMachine);
    repeatSometimes("transfer", 3, 3000, faults::transferLeadership);
    repeatSometimes("kill", 3, 6000, faults::killProcess);
    repeatSometimes("power-loss", 3, 10_000, faults::losePower);
    repeatSometimes("total-power-loss", 4, 20_000, faults::losePowerEverywhere);
    repeatSometimes("crash-inside-task", 3, 6000, faults::crashInsideTask);
    repeatSometimes("failed-fsync", 6, 15_000, faults::failFsync);
    repeatSometimes("pause", 3, 8000, faults::pauseProcess);
    repeatSometimes("slow-pool", 2, 4000, faults::slowDownPool);
    repeatSometimes("clock-jump", 4, 8000, faults::jumpClock);
    repeatSometimes("lossy-network", 3, 6000, faults::degradeNetwork);
    repeatSometimes("partition", 2, 6000, faults::partitionNetwork);
    repeatSometimes("lossy-clients", 2, 4000, faults::disturbClients);
    repeatSometimes("lossy-sink", 2, 4000, faults::disturbSink);
    repeatSometimes("sink-down", 3, 15_000, faults::stopSink);
    repeatSometimes("empty-disk", 4, 8000, faults::wipeDisk);
    repeatSometimes("old-disk", 4, 4000, faults::backUpOrRollBackDisk);
    repeatSometimes("destroy-machine", 6, 15_000, faults::destroyMachine);
  }

  /** Repeats {@code action} in one of {@code odds} seeds. */
  private void repeatSometimes(String name, int odds, int maxIntervalMillis, Runnable action) {
    int scaledIntervalMillis = maxIntervalMillis * environment.pick(1, 2, 4) / 2;
    if (random.nextInt(odds) == 0 && !excludedActions.contains(name)) {
      environment.trace("enabled {}", name);
      repeat(scaledIntervalMillis, action);
    }
  }

  private void repeat(int maxIntervalMillis, Runnable action) {
    environment.repeatWhile(() -> loadRunning, Duration.ofMillis(maxIntervalMillis), action);
  }

  private void heal() {
    await("a fault does not end", () -> !faults.hasActiveFaults());
    environment.trace("all faults have ended");
    environment.getMachines().forEach(Machine::start);
    if (!poll(() -> inspector.findReplicationProblem().isEmpty(), OVERRIDE_DELAY)) {
      faults.trustIntactDisks();
    }
    clients.updateAllDocuments();
    await("a write does not finish", () -> !clients.hasOpenWrites());
    await(
        "a consumer is not created", () -> history.feeds.stream().allMatch(FeedRecord::isCreated));
    awaitRest();
  }

  /** Waits until nothing is left to do and no event has been logged for the quiet period. */
  private void awaitRest() {
    long[] lastSum = {-1};
    awaitAbsence(
        () -> {
          Optional<String> problem = inspector.findUnfinishedWork().or(this::findFeedLag);
          if (problem.isPresent()) {
            return problem;
          }
          lastSum[0] = inspector.sumSequenceNumbers();
          scheduler.runFor(QUIET_PERIOD);
          return lastSum[0] == inspector.sumSequenceNumbers()
              ? inspector.findUnfinishedWork().or(this::findUnexpiredDocument)
              : Optional.of("events are still being logged");
        });
  }

  private Optional<String> findUnexpiredDocument() {
    return history.findDocumentWithExpiryTime().map(id -> "document " + id + " does not expire");
  }

  private Optional<String> findFeedLag() {
    Machine machine = environment.pickFrom(environment.getReadyMachines());
    for (ConsumerStatus status :
        scheduler.awaitResult(machine.getNode().getFeed().getAllStatuses())) {
      if (status.lag() == null || status.lag().eventCount() > 0) {
        return Optional.of("a feed lags: " + status);
      }
    }
    return Optional.empty();
  }

  private void checkFinalState() {
    int expectedReadCount = history.reads.size() + clients.getDocumentIds().size();
    clients.getDocuments(clients.getDocumentIds(), Invariant.P1_SAVED_WRITES_SURVIVE);
    await("the final get fails", () -> history.reads.size() >= expectedReadCount);
    history.checkAll();
    inspector.checkConvergence(INDEX, !forgetsOutcomes);
  }

  private boolean poll(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (scheduler.getNanoTime() > deadlineNanos) {
        return false;
      }
      scheduler.runFor(POLL_INTERVAL);
    }
    return true;
  }

  private void await(String problem, BooleanSupplier condition) {
    awaitAbsence(() -> condition.getAsBoolean() ? Optional.empty() : Optional.of(problem));
  }

  private void awaitAbsence(Supplier<Optional<String>> findProblem) {
    long deadlineNanos = scheduler.getNanoTime() + PROGRESS_TIMEOUT.toNanos();
    for (Optional<String> problem = findProblem.get();
        problem.isPresent();
        problem = findProblem.get()) {
      if (scheduler.getNanoTime() > deadlineNanos) {
        throw new InvariantViolation(
            Invariant.PROGRESS_AFTER_HEALING, problem.get() + inspector.describeReplicas());
      }
      scheduler.runFor(POLL_INTERVAL);
    }
  }
}
