package io.cedarline.cluster.byquery;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Lane;
import io.cedarline.distributedsearch.SearchService;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.Failures;
import io.cedarline.metadata.routing.ShardRouter;
import io.cedarline.metadata.routing.ShardRpc;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.RequestKey;
import io.cedarline.metadata.state.ByQueryState.Target;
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
  private static final ShardRpc<Empty, Long> READ_NEXT_SEQUENCE =
      new ShardRpc<>(
          "by_query.read_next_sequence", Lane.WRITE, Empty.CODEC, Codec.ofJson(Long.class));

  private final Clock clock;
  private final MetadataClient metadata;
  private final ShardRouter router;
  private final DocumentCoordinator documents;
  private final MatchScanner scanner;
  private final ByQueryController controller;

  public ByQueryService(
      NodeRuntime runtime,
      EventLoop timers,
      MetadataClient metadata,
      ShardRouter router,
      DocumentCoordinator documents,
      SearchService search) {
    this.clock = runtime.getClock();
    this.metadata = metadata;
    this.router = router;
    this.documents = documents;
    scanner = new MatchScanner(search);
    controller =
        new ByQueryController(
            taskId -> new ByQueryRunner(taskId, runtime, timers, metadata, documents, scanner));
    ByQueryCommands.TYPES.forEach(metadata::registerCommand);
    router.register(
        READ_NEXT_SEQUENCE,
        (replica, _) ->
            replica.awaitCommittedState().thenApply(_ -> replica.getFeedState().nextSequence()));
  }

  public ClusterController getController() {
    return controller;
  }

  /**
   * Completes with the new task, or with the task of an earlier request with the same key.
   *
   * @param resolver selects the indices of the request's expression
   * @param credentialCheck runs once this node has the latest cluster state
   */
  public CompletableFuture<Task> startTask(
      ByQueryRequest request,
      Function<ClusterState, List<IndexMetadata>> resolver,
      Runnable credentialCheck,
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
              credentialCheck.run();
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
                      request, createRequestKey(keyText, digest, indices), indices, deadline)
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
    try {
      return ByQueryCommands.listReplacements(tasks, resolver.apply(state));
    } catch (CedarlineException _) {
      // A retry gets its task also after the index's deletion.
      return List.of();
    }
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
   * The refresh makes every version below the start sequences searchable. The count validates the
   * query.
   */
  private CompletableFuture<ByQueryState> createInitialState(
      ByQueryRequest request,
      @Nullable RequestKey key,
      List<IndexMetadata> indices,
      Deadline deadline) {
    return Futures.collectAll(
            indices.stream()
                .map(
                    index ->
                        readTarget(index, deadline)
                            .thenCompose(
                                target ->
                                    documents
                                        .refresh(index, deadline.getRemaining())
                                        .thenApply(_ -> target)))
                .toList())
        .thenCompose(
            targets -> {
              ByQueryState.Plan plan =
                  new ByQueryState.Plan(request.toSpec(), targets, clock.getEpochMillis());
              return scanner
                  .countMatches(plan)
                  .thenApply(
                      matchCount ->
                          new ByQueryState(
                              key,
                              Math.min(matchCount, request.maxDocumentCount()),
                              request.documentsPerSecond(),
                              false,
                              ByQueryState.Result.EMPTY,
                              plan,
                              ByQueryState.Checkpoint.INITIAL));
            });
  }

  private CompletableFuture<Target> readTarget(IndexMetadata index, Deadline deadline) {
    return router
        .callLeaders(
            index.uuid(),
            HashRange.ALL,
            READ_NEXT_SEQUENCE,
            _ -> Empty.INSTANCE,
            deadline.getRemaining())
        .thenApply(
            results ->
                new Target(
                    index.uuid(),
                    index.name(),
                    new RangePositions(
                        results.stream()
                            .map(
                                result ->
                                    new RangePositions.Entry(
                                        result.shardId().range(), result.value()))
                            .toList())));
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
