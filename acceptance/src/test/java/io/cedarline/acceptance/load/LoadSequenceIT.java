package io.cedarline.acceptance.load;

import static io.cedarline.acceptance.load.LoadFixture.assertExit;
import static io.cedarline.acceptance.load.LoadFixture.createName;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random sequences of loads, faults and edits of files without ids. In the model, an index has
 * the rows of each accepted content once, and every refusal is predicted.
 */
class LoadSequenceIT {
  private static final int STEP_COUNT = 60;
  private static final int BULK_SIZE = 5;
  private static final List<String> MAPPINGS =
      List.of(
          "{}",
          "{'properties': {'zip': {'type': 'long'}}}",
          "{'properties': {'zip': {'type': 'keyword'}}}");

  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  /** What one index has received of one content. */
  private static final class LoadModel {
    int loadedRowCount;
    int checkpointRow;
    boolean isComplete;

    /** False once a rollover has changed a column's type. */
    boolean hasCurrentMappings = true;

    boolean replacesRows;

    /** Whether the batch at {@code checkpointRow} was applied under the checkpoint's keys. */
    boolean isBatchApplied;

    void discardCheckpoint() {
      checkpointRow = 0;
      isBatchApplied = false;
    }
  }

  private record IndexModel(
      String name, FeedReader feed, Map<List<String>, LoadModel> loads, List<String> eventRows) {}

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
      loads.sendRequest(
          "PUT",
          "/" + name + "/_mapping",
          "{'properties': {'note': {'type': 'text'}, 'region': {'type': 'keyword'}}}");
      indices.add(new IndexModel(name, feed, new LinkedHashMap<>(), new ArrayList<>()));
    }
    loads.sendRequest("PUT", "/" + indices.getFirst().name + "/_alias/" + alias, "");
    List<List<String>> contents = List.of(createRows(8), createRows(3));
    for (int step = 1; step <= STEP_COUNT; step++) {
      int fileIndex = random.nextInt(contents.size());
      if (step % 25 == 0) {
        steps.add("rollover");
        rollOver(indices.getFirst());
      }
      applyChange(contents.get(fileIndex), contents.get(1 - fileIndex));
      runLoad(directory.resolve(fileIndex + ".csv"), List.copyOf(contents.get(fileIndex)));
      for (var entry : List.copyOf(indices.getFirst().loads.entrySet())) {
        if (!entry.getValue().isComplete && random.nextBoolean()) {
          runLoad(directory.resolve("archive.csv"), entry.getKey());
        }
      }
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
      rows.add("lamp" + titleCount + (hasValues ? ",2134,scratched,EU" : ",90210,NULL,NA"));
    }
    return rows;
  }

  private void applyChange(List<String> rows, List<String> otherRows) throws IOException {
    int change = random.nextInt(14);
    steps.add("change " + change);
    switch (change) {
      case 0, 1 -> rows.addAll(createRows(2));
      case 2 -> rows.set(random.nextInt(rows.size()), createRows(1).getFirst());
      case 3 -> rows.addFirst(rows.get(random.nextInt(rows.size())));
      case 4 -> rows.add(otherRows.get(random.nextInt(otherRows.size())));
      case 5 -> Collections.shuffle(rows, random);
      case 6 -> loads.discardCheckpoints();
      case 7 -> {
        loads.moveAlias(alias, indices.getFirst().name, indices.getLast().name);
        Collections.reverse(indices);
      }
      case 8, 9 -> {
        rows.clear();
        rows.addAll(createRows(7));
      }
      case 10 -> {
        rows.clear();
        rows.addAll(otherRows);
      }
      default -> {}
    }
  }

  private void rollOver(IndexModel index) throws Exception {
    String type =
        loads.sendRequest("GET", "/" + index.name, "").findPath("zip").path("type").asText();
    index.loads.values().forEach(load -> load.hasCurrentMappings &= type.equals("keyword"));
    loads.rollOver(index.name, "zip", "keyword");
  }

  private void runLoad(Path file, List<String> rows) throws IOException {
    Files.writeString(file, "title,zip,note,region\n" + String.join("\n", rows));
    IndexModel index = indices.getFirst();
    boolean restarts = random.nextInt(3) == 0;
    boolean appends = random.nextInt(4) > 0;
    boolean allowsDuplicates = random.nextInt(3) == 0;
    String[] options = {
      "--restart=" + restarts, "--append=" + appends, "--allow-duplicates=" + allowsDuplicates
    };
    int bulkCount = random.nextInt(4);
    boolean appliesBulk = random.nextBoolean();
    steps.add("load %s %s %d %b".formatted(rows.size(), List.of(options), bulkCount, appliesBulk));
    Result result =
        loads.runLoadWithFault(
            file, alias, bulkCount, loads.createInterruption(appliesBulk), options);

    LoadModel load = index.loads.get(rows);
    if (load != null && !restarts && load.isComplete) {
      assertExit(result, 0, "nothing is sent");
      return;
    }
    if (load == null || load.isComplete || !load.hasCurrentMappings) {
      String refusal = predictRefusal(rows, restarts, appends, allowsDuplicates);
      if (refusal != null) {
        assertExit(result, 1, refusal);
        return;
      }
      load = index.loads.computeIfAbsent(rows, _ -> new LoadModel());
      load.replacesRows = !load.hasCurrentMappings;
      load.hasCurrentMappings = true;
      load.discardCheckpoint();
    }
    for (int i = 0; i < bulkCount; i++) {
      applyBatch(load, rows);
      load.checkpointRow += BULK_SIZE;
      load.isBatchApplied = false;
    }
    if (appliesBulk) {
      applyBatch(load, rows);
    }
    load.isComplete = load.checkpointRow >= rows.size();
    assertExit(result, load.isComplete ? 0 : 1, load.isComplete ? " 0 rejected" : "interrupted");
  }

  /** Returns null if a new load of {@code rows} begins. */
  private String predictRefusal(
      List<String> rows, boolean restarts, boolean appends, boolean allowsDuplicates) {
    Map<List<String>, LoadModel> others = new HashMap<>(indices.getFirst().loads);
    boolean isKnown = others.remove(rows) != null;
    if (isKnown && !restarts) {
      return "--restart";
    } else if (!isKnown && !appends && !others.isEmpty()) {
      return "Pass --append";
    } else if (allowsDuplicates) {
      return null;
    } else if (others.values().stream().anyMatch(other -> !other.isComplete)) {
      return "is unfinished";
    }
    List<String> newRows = new ArrayList<>(rows);
    others.keySet().forEach(documents -> documents.forEach(newRows::remove));
    int repeatedCount = rows.size() - newRows.size();
    return repeatedCount == 0 ? null : "%d of %d rows repeat".formatted(repeatedCount, rows.size());
  }

  private void applyBatch(LoadModel load, List<String> rows) {
    int endRow = Math.min(rows.size(), load.checkpointRow + BULK_SIZE);
    for (int i = load.checkpointRow; i < endRow && !load.isBatchApplied; i++) {
      if (load.replacesRows || i >= load.loadedRowCount) {
        indices.getFirst().eventRows.add(rows.get(i));
      }
    }
    load.loadedRowCount = Math.max(load.loadedRowCount, endRow);
    load.isBatchApplied = true;
  }

  private void checkFeed(IndexModel index) throws IOException {
    List<JsonNode> events = index.feed.readAvailableEvents();
    assertThat(events)
        .as("%s", steps)
        .map(event -> event.at("/after/title").asText())
        .containsExactlyInAnyOrderElementsOf(
            index.eventRows.stream().map(row -> row.substring(0, row.indexOf(','))).toList());
    assertThat(events.stream().map(event -> event.get("id")).distinct())
        .hasSize(index.loads.values().stream().mapToInt(load -> load.loadedRowCount).sum());
  }
}
