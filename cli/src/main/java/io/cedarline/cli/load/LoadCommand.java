package io.cedarline.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.FieldMappings;
import io.cedarline.cli.input.InputOptions;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.support.ConnectionOptions;
import io.cedarline.cli.support.ProgressBar;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.client.http.RetryPolicy;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cedarline load}. */
@Command(
    name = "load",
    description =
        "Loads a CSV or NDJSON file. After an interruption, the same command resumes without"
            + " writing any row twice.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every row is loaded.",
      "1:The load did not start, or did not finish.",
      "3:Some rows were rejected or skipped, and all others are loaded."
    })
public final class LoadCommand implements Callable<Integer> {
  private static final int REJECTED_ROWS_EXIT_CODE = 3;

  @Spec private CommandSpec command;

  @Mixin private InputOptions input;

  @Option(
      names = "--mappings",
      paramLabel = "FILE",
      description =
          "JSON with the mappings, or with \"mappings\" and \"settings\" for a new index.")
  private @Nullable Path mappingsFile;

  @Mixin private ConnectionOptions connection;

  @Mixin private SendOptions sendOptions;

  @Option(
      names = "--restart",
      description = "Loads the whole file again, although it or an earlier version was loaded.")
  private boolean restarts;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/cedarline/load",
      description = "Holds the checkpoints.")
  private Path stateDirectory;

  private long rowCount;

  @Override
  public Integer call() throws IOException {
    sendOptions.checkOptions();
    ApiClient client = connection.createClient();
    client.get("/").requireSuccess();
    ObjectNode definition = TargetIndex.readDefinition(mappingsFile);
    FileSnapshot file = FileSnapshot.capture(input.getFile());
    input.setRealPath(file.path());
    RowSource source = scanFile();
    RetryPolicy retryPolicy = RetryPolicy.withTimeout(sendOptions.retryTimeout);
    TargetIndex index = new TargetIndex(client, input.getIndex(), retryPolicy);
    TargetIndex.Description description = index.prepareIndex(definition, this::printWarning);
    Path indexDirectory = stateDirectory.resolve(description.uuid().toString());
    RowCounts counts;
    try (CheckpointStore store = new CheckpointStore(indexDirectory, file.contentHash())) {
      LoadHistory.Request request =
          new LoadHistory.Request(
              file,
              input.describeOptions(),
              rowCount,
              source.needsIds(),
              restarts,
              sendOptions.uncertainRows);
      Function<List<String>, Set<String>> existingIdFinder =
          ids ->
              ids.stream()
                  .gather(Gatherers.windowFixed(LegacyIdLookup.IDS_PER_REQUEST))
                  .flatMap(window -> index.findExistingIds(description, window).stream())
                  .collect(Collectors.toSet());
      Checkpoint checkpoint =
          store
              .readHistory()
              .findStart(
                  request,
                  new IdPathLookup(
                      store,
                      source,
                      description,
                      existingIdFinder,
                      () -> index.isEmpty(description),
                      this::printWarning));
      if (checkpoint.firstRow() > 0 && checkpoint.firstRow() == rowCount) {
        printResult("This file was loaded before, so nothing is sent; --restart loads it again.");
      } else {
        LoadState state = checkpoint.resolveState();
        Map<String, String> newFields =
            source.resolveFields(description.mappings(), state.columnTypes(), this::printWarning);
        IdLog idLog =
            input.isCsv() && source.needsIds()
                ? new IdLog(store.lockIdLog(checkpoint.path()), checkpoint.path(), source)
                : null;
        if (idLog != null && !description.isNew() && state.needsLegacyLookup()) {
          assignLegacyIds(source, store, checkpoint, idLog, existingIdFinder);
        }
        FieldMappings mappings = description.mappings();
        if (!tryMapNewFields(index, newFields, mappings)) {
          mappings = mappings.withoutNewFields();
          source.resolveFields(mappings, state.columnTypes(), _ -> {});
        }
        mapDecimalFields(index, source.defineDecimalFields(mappings));
        checkpoint = checkpoint.withState(state.beginWriting(source.getColumnTypes()));
        BulkSender sender =
            new BulkSender(new CedarlineClient(client, retryPolicy), index, description);
        BatchWriter writer =
            new BatchWriter(store, checkpoint, sender, sendOptions, this::printRejection);
        checkpoint = loadRows(source, file, checkpoint, idLog, writer);
      }
      index.refreshIndex();
      store.writeCheckpoint(checkpoint.withState(checkpoint.resolveState().finishRefresh()));
      counts = checkpoint.counts();
    }
    printResult(
        String.format(
            Locale.ROOT,
            "%,d rows for index [%s]: %s.",
            rowCount,
            input.getIndex(),
            counts.toText()));
    return counts.rejectedCount() + counts.skippedCount() == 0
        ? ExitCode.OK
        : REJECTED_ROWS_EXIT_CODE;
  }

  private RowSource scanFile() throws IOException {
    try (ProgressBar progress = new ProgressBar(getErrorOutput(), "Scanning rows", 0)) {
      return input.scanFile(
          () -> {
            rowCount++;
            progress.advance(1);
          });
    }
  }

  private void assignLegacyIds(
      RowSource source,
      CheckpointStore store,
      Checkpoint start,
      IdLog idLog,
      Function<List<String>, Set<String>> existingIdFinder)
      throws IOException {
    List<IdLog> otherLogs = store.readOtherIdLogs(start.path(), source);
    try (ProgressBar progress = new ProgressBar(getErrorOutput(), "Looking up rows", rowCount)) {
      Set<Integer> retypedColumnIndices =
          new RetypedColumnProbe(start.path(), rowCount)
              .findColumnIndices(source, existingIdFinder);
      new LegacyIdLookup(start, idLog, otherLogs, retypedColumnIndices, existingIdFinder)
          .assignIds(source, sendOptions.uncertainRows, () -> progress.advance(1));
    }
  }

  /** Returns false if the credential may not map fields, and the index has templates. */
  private boolean tryMapNewFields(
      TargetIndex index, Map<String, String> newFields, FieldMappings mappings) throws IOException {
    if (newFields.isEmpty()) {
      return true;
    }
    ApiResponse response = index.addFields(newFields);
    if (response.status() == 403 && mappings.hasTemplates()) {
      printWarning(
          "the fields %s are left to dynamic mapping. %s".formatted(newFields.keySet(), response));
      return false;
    }
    response.checkSuccess();
    printResult("Mapped new fields: " + newFields);
    return true;
  }

  /** A refusal does not stop the load, because dynamic mapping needs no admin role. */
  private void mapDecimalFields(TargetIndex index, Map<String, JsonNode> definitions)
      throws IOException {
    if (definitions.isEmpty()) {
      return;
    }
    ApiResponse response = index.putProperties(Json.MAPPER.valueToTree(definitions));
    if (response.status() == 400 || response.status() == 403) {
      printWarning(
          "cannot map the fields %s, so a whole first value makes them integers, which truncates later values; map them before the load. %s"
              .formatted(definitions.keySet(), response));
    } else {
      response.checkSuccess();
      printResult("Mapped new fields for fractions: " + definitions);
    }
  }

  private Checkpoint loadRows(
      RowSource source,
      FileSnapshot file,
      Checkpoint start,
      @Nullable IdLog idLog,
      BatchWriter writer)
      throws IOException {
    if (start.endRow() > 0) {
      printResult(String.format(Locale.ROOT, "Resuming after %,d rows.", start.firstRow()));
    }
    try (ProgressBar progress = new ProgressBar(getErrorOutput(), "Loading", rowCount)) {
      int batchRowCount = sendOptions.bulkSize * sendOptions.concurrency;
      new RowPipeline(start, idLog, writer, batchRowCount, file::checkUnchanged, progress)
          .loadRows(source);
    }
    return writer.getCheckpoint();
  }

  private void printRejection(Row.Rejected rejection) {
    printDiagnostic("Rejected line " + rejection.line() + ": " + rejection.reason());
  }

  private void printWarning(String warning) {
    printDiagnostic("Warning: " + warning);
  }

  private void printDiagnostic(String message) {
    getErrorOutput().println(removeControlCharacters(message));
    getErrorOutput().flush();
  }

  private void printResult(String message) {
    command.commandLine().getOut().println(removeControlCharacters(message));
    command.commandLine().getOut().flush();
  }

  /** Messages quote the file, whose text must not control the terminal. */
  private static String removeControlCharacters(String message) {
    return message.replaceAll("\\p{Cc}", " ");
  }

  private PrintWriter getErrorOutput() {
    return command.commandLine().getErr();
  }
}
