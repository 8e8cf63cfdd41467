package io.cedarline.cluster.byquery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.ByQueryState.Checkpoint;
import io.cedarline.metadata.state.ByQueryState.Failure;
import io.cedarline.metadata.state.ByQueryState.Match;
import io.cedarline.metadata.state.ByQueryState.Plan;
import io.cedarline.metadata.state.ByQueryState.Restoration;
import io.cedarline.metadata.state.ByQueryState.Result;
import io.cedarline.metadata.state.Task;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The first scan of a restored task. A backup can lack any change before {@code restoration.end},
 * so the scan writes each untouched match up to there. The counts already include them.
 */
record Replay(Restoration restoration) {
  /** Returns the failure of a restored task whose replay cannot start or finish. */
  static Result createRefusal(String expression) {
    return Result.ofFailure(
        Failure.of(
            expression,
            null,
            new CedarlineException(
                Task.CONFLICT,
                "the task ran during the backup, which may lack changes that its counts include,"
                    + " and cannot be finished; search for the documents that still need the"
                    + " change, and send a query for them with a new key")));
  }

  /** Returns {@code task}, which awaits a retry, as one that no retry continues. */
  static Task abandonTask(Task task, boolean cancels, long epochMillis) {
    ByQueryState state = Objects.requireNonNull(task.byQuery());
    ByQueryState abandoned =
        state
            .withControls(state.documentsPerSecond(), cancels || state.cancelled())
            .withCheckpoint(state.checkpoint(), createRefusal(task.indexName()))
            .withoutPlan();
    return task.withByQuery(abandoned)
        .withProgress(ByQueryCommands.computeFinalProgress(abandoned))
        .complete(epochMillis, null);
  }

  /** Returns the part of {@code page} that the original task had counted or skipped. */
  List<Match> limitPage(int targetIndex, List<Match> page) {
    Checkpoint end = restoration.end();
    if (targetIndex != end.targetIndex()) {
      return targetIndex < end.targetIndex() ? page : List.of();
    }
    if (end.afterId() == null) {
      return List.of();
    }
    byte[] lastId = end.afterId().getBytes(UTF_8);
    return page.stream()
        .takeWhile(match -> Arrays.compareUnsigned(match.id().getBytes(UTF_8), lastId) <= 0)
        .toList();
  }

  /** Returns the ids that the batch of the end will write and count. */
  Set<String> listDeferredIds(int targetIndex) {
    return targetIndex == restoration.end().targetIndex()
        ? restoration.end().batch().stream().map(Match::id).collect(Collectors.toSet())
        : Set.of();
  }

  /**
   * A failure that ended the original task recurs, and must not end the replay before its batch.
   */
  Result selectFailures(Result increment) {
    return Result.EMPTY.withFailures(
        increment.failures().stream()
            .filter(failure -> !failure.type().equals(ErrorType.VERSION_CONFLICT.name()))
            .filter(failure -> failure.id() == null || restoration.failures().isEmpty())
            .toList());
  }

  private Checkpoint createEndCheckpoint(Checkpoint current) {
    return restoration
        .end()
        .withNumberAndTarget(current.number() + 1, restoration.end().targetIndex());
  }

  /** Returns {@code state} with the cancellation and the failures of the original task. */
  ByQueryState finishReplay(ByQueryState state) {
    Plan plan = Objects.requireNonNull(state.plan());
    Restoration finished = new Restoration(Checkpoint.INITIAL, false, List.of(), false);
    return state
        .withPlan(
            new Plan(
                plan.spec(), plan.targets(), plan.nowMillis(), plan.credentialName(), finished))
        .withControls(state.documentsPerSecond(), restoration.cancelled())
        .withCheckpoint(
            createEndCheckpoint(state.checkpoint()),
            Result.EMPTY.withFailures(restoration.failures()));
  }
}
