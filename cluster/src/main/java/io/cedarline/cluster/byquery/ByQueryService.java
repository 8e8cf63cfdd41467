package io.cedarline.cluster.byquery;

import io.cedarline.cluster.backup.BackupService;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.distributedsearch.SearchService;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.Failures;
import io.cedarline.metadata.routing.ShardRouter;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.Task;
import io.cedarline.metadata.task.TaskService;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.shardhost.write.StoredOutcomes;
import io.cedarline.writecoordination.DocumentCoordinator;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts, throttles and cancels by-query tasks. A start that fails with a 4xx changes nothing.
 * Thread-safe.
 */
public final class ByQueryService {
  private final Clock clock;
  private final MetadataClient metadata;
  private final TaskPlanner planner;
  private final ByQueryController controller;

  public ByQueryService(
      NodeRuntime runtime,
      EventLoop timers,
      MetadataClient metadata,
      ShardRouter router,
      DocumentCoordinator documents,
      SearchService search,
      BackupService backups) {
    this.clock = runtime.getClock();
    this.metadata = metadata;
    MatchScanner scanner = new MatchScanner(search);
    planner =
        new TaskPlanner(
            clock, runtime.getExecutor(WorkerPool.READ), router, documents, backups, scanner);
    controller =
        new ByQueryController(
            taskId -> new ByQueryRunner(taskId, runtime, timers, metadata, documents, scanner));
    ByQueryCommands.TYPES.forEach(metadata::registerCommand);
    planner.registerHandler();
  }

  public ClusterController getController() {
    return controller;
  }

  /**
   * Completes with the new task, or with the task of an earlier request with the same key.
   *
   * @param resolver selects the indices of the request's expression
   */
  public CompletableFuture<Task> startTask(
      ByQueryRequest request,
      Function<ClusterState, List<IndexMetadata>> resolver,
      Requester requester,
      Duration timeout) {
    Deadline deadline = Deadline.after(clock, timeout);
    String taskId = TaskService.generateTaskId(metadata);
    String keyText = request.idempotencyKey();
    String digest = request.computeDigest();
    Function<ClusterState, List<Task>> taskFinder =
        state ->
            keyText == null
                ? Stream.ofNullable(state.tasks().get(taskId)).toList()
                : ByQueryCommands.listKeyedTasks(state, keyText, digest);
    return metadata
        .readLatestState(timeout)
        .thenCompose(
            state -> {
              requester.checkCredential();
              List<Task> earlierTasks = taskFinder.apply(state);
              List<IndexMetadata> indices =
                  earlierTasks.isEmpty()
                      ? resolver.apply(state)
                      : resolveReplacements(earlierTasks, state, resolver);
              if (!earlierTasks.isEmpty() && indices.isEmpty()) {
                return CompletableFuture.completedFuture(state);
              }
              ByQueryCommands.checkAdmission(state, keyText != null, clock.getEpochMillis());
              return createInitialState(
                      request,
                      createRequestKey(keyText, digest, indices),
                      indices,
                      requester,
                      deadline)
                  .thenCompose(
                      initial ->
                          submitStart(
                              new ByQueryCommands.StartByQuery(
                                  taskId,
                                  request.getType(),
                                  request.expression(),
                                  initial,
                                  earlierTasks.size()),
                              deadline));
            })
        .thenApply(state -> taskFinder.apply(state).getLast());
  }

  private static List<IndexMetadata> resolveReplacements(
      List<Task> tasks, ClusterState state, Function<ClusterState, List<IndexMetadata>> resolver) {
    List<IndexMetadata> indices;
    try {
      indices = resolver.apply(state);
    } catch (CedarlineException _) {
      // A retry gets its task also after the index's deletion.
      return List.of();
    }
    ByQueryCommands.rejectSuccessors(tasks, indices, state);
    return ByQueryCommands.listReplacements(tasks, indices);
  }

  private CompletableFuture<ClusterState> submitStart(
      ByQueryCommands.StartByQuery command, Deadline deadline) {
    return metadata
        .submit(command, deadline.getRemaining())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    command.initial().requestKey() == null
                            && Failures.hasType(failure, ErrorType.OUTCOME_UNKNOWN)
                        ? new CedarlineException(
                            ErrorType.NON_RETRYABLE_OUTCOME_UNKNOWN,
                            "task [%s] may have started".formatted(command.taskId()))
                        : failure));
  }

  private @Nullable RequestKey createRequestKey(
      @Nullable String text, String digest, List<IndexMetadata> indices) {
    List<IndexSettings> settings = indices.stream().map(IndexMetadata::parseSettings).toList();
    if (text == null) {
      if (settings.stream().anyMatch(IndexSettings::isIdempotencyRequired)) {
        throw new CedarlineException(
            ErrorType.VALIDATION,
            "[index.idempotency.required] is set, but the request has no [Idempotency-Key]");
      }
      return null;
    }
    OptionalLong retentionMillis =
        settings.stream().mapToLong(each -> each.getIdempotencyRetention().toMillis()).min();
    long nowMillis = clock.getEpochMillis();
    long ageMillis =
        nowMillis - new IdempotencyKey(text, 0, false).findIssueTime().orElse(nowMillis);
    if (ageMillis > retentionMillis.orElse(Long.MAX_VALUE)) {
      throw new CedarlineException(
          StoredOutcomes.KEY_EXPIRED,
          "idempotency key [%s] is older than [index.idempotency.retention]".formatted(text));
    }
    // The task must outlast a key from a clock that is ahead.
    return new RequestKey(
        text,
        indices.stream().map(IndexMetadata::uuid).toList(),
        indices.stream().map(IndexMetadata::findOriginalUuid).toList(),
        digest,
        retentionMillis.orElse(0) + Math.max(0, -ageMillis));
  }

  /**
   * A client that has left may have continued on another node, and then have written again. One
   * that still waits after the start sequences were read has no write below them that followed its
   * request.
   */
  private CompletableFuture<ByQueryState> createInitialState(
      ByQueryRequest request,
      @Nullable RequestKey key,
      List<IndexMetadata> indices,
      Requester requester,
      Deadline deadline) {
    return planner
        .readTargets(indices, deadline)
        .thenCompose(
            targets ->
                metadata
                    .readLatestState(deadline.getRemaining())
                    .thenCombine(requester.confirmConnection(), (state, _) -> state)
                    .thenCompose(
                        state -> {
                          requester.checkCredential();
                          return planner.createPlan(
                              request.toSpec(), targets, requester.getName(), state, deadline);
                        }))
        .thenApply(
            counted ->
                new ByQueryState(
                    key,
                    Math.min(counted.matchCount(), request.maxDocumentCount()),
                    request.documentsPerSecond(),
                    false,
                    ByQueryState.Result.EMPTY,
                    counted.plan(),
                    ByQueryState.Checkpoint.INITIAL));
  }

  /** Completes once no further batch can start. The task completes after its current batch. */
  public CompletableFuture<Task> cancelTask(String taskId, Duration timeout) {
    return submitControl(new ByQueryCommands.ControlByQuery(taskId, null), timeout);
  }

  /** A negative {@code documentsPerSecond} removes the throttle. */
  public CompletableFuture<Task> rethrottleTask(
      String taskId, double documentsPerSecond, Duration timeout) {
    return submitControl(new ByQueryCommands.ControlByQuery(taskId, documentsPerSecond), timeout);
  }

  private CompletableFuture<Task> submitControl(
      ByQueryCommands.ControlByQuery command, Duration timeout) {
    return metadata
        .resolve(state -> getByQueryTask(state, command.taskId()))
        .thenCompose(_ -> metadata.submit(command, timeout))
        .thenApply(state -> getByQueryTask(state, command.taskId()));
  }

  private static Task getByQueryTask(ClusterState state, String taskId) {
    Task task = state.tasks().get(taskId);
    if (task == null) {
      throw TaskService.createNotFoundError(taskId);
    }
    if (task.byQuery() == null) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "task [%s] is a %s, which cannot be cancelled or throttled"
              .formatted(taskId, task.type().getApiName()));
    }
    return task;
  }
}
