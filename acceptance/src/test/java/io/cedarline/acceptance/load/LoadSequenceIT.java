package io.cedarline.acceptance.load;

import static io.cedarline.acceptance.load.LoadFixture.assertExit;
import static io.cedarline.acceptance.load.LoadFixture.createName;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.commons.io.function.IOFunction;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random sequences of loads, faults and edits of files without ids. In the model, an index has
 * each row of a file as often as any loaded version of that file had it.
 */
class LoadSequenceIT {
  private static final int STEP_COUNT = 60;
  private static final int BULK_SIZE = 5;
  private static final List<String> MAPPINGS =
      List.of(
          "{}",
          "{'properties': {'zip': {'type': 'long'}}}",
          "{'dynamic_templates': [{'zip': {'match': 'zip', 'mapping': {'type': 'keyword'}}}]}");

  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  /** What one index has received from one file. */
  private static final class FileModel {
    final List<String> loadedRows = new ArrayList<>();

    /** The content of the latest load with a checkpoint, or null. */
    List<String> checkpointRows;

    int nextRow;

    /** The loaded rows that no load has read since the state directory was lost. */
    List<String> unrecordedRows = new ArrayList<>();

    void discardState() {
      checkpointRows = null;
      unrecordedRows = new ArrayList<>(loadedRows);
    }

    void addRows(List<String> rows) {
      List<String> newRows = new ArrayList<>(rows);
      loadedRows.forEach(newRows::remove);
      loadedRows.addAll(newRows);
    }
  }

  private record IndexModel(String name, FeedReader feed, Map<Path, FileModel> files) {}

  @TempDir Path directory;

  private final String alias = createName();
  private final List<IndexModel> indices = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private LoadFixture loads;
  private Random random;
  private int titleCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyRowIsLoadedOnce(int seed) throws Exception {
    random = new Random(seed);
    loads = new LoadFixture(cluster, directory);
    for (int i = 0; i < 2; i++) {
      String name = createName();
      FeedReader feed = loads.createIndex(name, MAPPINGS.get((seed + i) % MAPPINGS.size()));
      indices.add(new IndexModel(name, feed, new HashMap<>()));
    }
    loads.sendRequest("PUT", "/" + indices.getFirst().name + "/_alias/" + alias, "");
    List<List<String>> contents = List.of(createRows(8), createRows(3));
    for (int step = 1; step <= STEP_COUNT; step++) {
      int fileIndex = random.nextInt(contents.size());
      if (step % 25 == 0) {
        steps.add("rollover");
        loads.rollOver(indices.getFirst().name, "zip", "keyword");
      }
      applyChange(contents.get(fileIndex), contents.get(1 - fileIndex));
      runLoad(directory.resolve(fileIndex + ".csv"), List.copyOf(contents.get(fileIndex)));
      for (IndexModel index : indices) {
        checkFeed(index);
      }
    }
  }

  /** The title identifies a row in the feed. The last columns have only null markers at first. */
  private List<String> createRows(int rowCount) {
    List<String> rows = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      boolean hasValues = ++titleCount > 20 && random.nextBoolean();
      rows.add("lamp" + titleCount + (hasValues ? ",02134,scratched,EU" : ",90210,NULL,NA"));
    }
    return rows;
  }

  private void applyChange(List<String> rows, List<String> otherRows) throws IOException {
    int change = random.nextInt(11);
    steps.add("change " + change);
    switch (change) {
      case 0, 1 -> rows.addAll(createRows(2));
      case 2 -> rows.set(random.nextInt(rows.size()), createRows(1).getFirst());
      case 3 -> rows.addFirst(rows.get(random.nextInt(rows.size())));
      case 4 -> rows.add(otherRows.get(random.nextInt(otherRows.size())));
      case 5 -> Collections.shuffle(rows, random);
      case 6 -> {
        loads.discardCheckpoints();
        indices.forEach(index -> index.files.values().forEach(FileModel::discardState));
      }
      case 7 -> {
        loads.moveAlias(alias, indices.getFirst().name, indices.getLast().name);
        Collections.reverse(indices);
      }
      default -> {}
    }
  }

  private void runLoad(Path file, List<String> rows) throws IOException {
    Files.writeString(file, "title,zip,note,region\n" + String.join("\n", rows));
    FileModel model = indices.getFirst().files.computeIfAbsent(file, _ -> new FileModel());
    boolean hasChanged = model.checkpointRows != null && !model.checkpointRows.equals(rows);
    if (hasChanged) {
      assertExit(loads.runLoad(file, alias), 1, "has changed");
    }
    boolean restarts = hasChanged || random.nextBoolean();
    if (!rows.equals(model.checkpointRows) || (restarts && model.nextRow == rows.size())) {
      model.checkpointRows = rows;
      model.nextRow = 0;
    }
    String option = "--restart=" + restarts;
    int bulkCount = random.nextInt(6);
    model.nextRow = Math.min(rows.size(), model.nextRow + bulkCount * BULK_SIZE);
    steps.add("load " + file.getFileName() + " " + option + " up to row " + model.nextRow);
    if (model.nextRow == rows.size()) {
      assertExit(
          runAndConfirmRows(model, rows, action -> loads.runLoad(file, alias, option, action)),
          0,
          "0 rejected");
      model.addRows(rows);
    } else {
      boolean appliesBulk = random.nextBoolean();
      HttpHandler fault = loads.createInterruption(appliesBulk);
      assertExit(
          runAndConfirmRows(
              model,
              rows,
              action -> loads.runLoadWithFault(file, alias, bulkCount, fault, option, action)),
          1,
          "interrupted");
      model.addRows(
          rows.subList(0, Math.min(rows.size(), model.nextRow + (appliesBulk ? BULK_SIZE : 0))));
    }
  }

  /** A load may ask only about rows whose record was lost, and only once. */
  private static Result runAndConfirmRows(
      FileModel model, List<String> rows, IOFunction<String, Result> load) throws IOException {
    Result result = load.apply("--uncertain-rows=stop");
    if (result.output().contains("pass --uncertain-rows skip")) {
      assertExit(result, 1, "no row was written");
      assertThat(model.unrecordedRows).containsAnyElementsOf(rows);
      result = load.apply("--uncertain-rows=skip");
    }
    rows.forEach(model.unrecordedRows::remove);
    return result;
  }

  private void checkFeed(IndexModel index) throws IOException {
    assertThat(index.feed.readAvailableEvents())
        .as("%s", steps)
        .map(event -> event.at("/after/title").asText())
        .containsExactlyInAnyOrderElementsOf(
            index.files.values().stream()
                .flatMap(file -> file.loadedRows.stream())
                .map(row -> row.substring(0, row.indexOf(',')))
                .toList());
  }
}
