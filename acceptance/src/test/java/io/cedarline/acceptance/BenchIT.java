package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.common.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  @Test
  void measuresAnExistingClusterAndDeletesItsIndex(@TempDir Path directory) throws Exception {
    Path jsonFile = directory.resolve("report.json");
    List<String> arguments =
        new ArrayList<>(
            List.of("bench", "peak", "--listings=3000", "--warmup=1s", "--duration=2s"));
    arguments.addAll(
        List.of("--edit-rate=50", "--search-rate=10", "--concurrency=1", "--json=" + jsonFile));
    arguments.add("--url=" + cluster.getNode(0).getUrl());
    arguments.add("--pid=" + cluster.getNode(0).getPid());
    arguments.add("--queue-url=" + cluster.getQueue().getUrl());
    CommandProcess.Result result = CommandProcess.runToExit(directory, arguments);

    // An overloaded machine may shed a search, which gives 3. A wrong answer gives 1.
    assertThat(result.exitCode()).as(result.output()).isIn(0, 3);
    JsonNode report = Json.MAPPER.readTree(jsonFile.toFile());
    long savedCount = report.at("/reconciliation/saved_edit_count").asLong();
    assertThat(savedCount).isPositive();
    assertThat(report.at("/reconciliation/feeds"))
        .hasSize(4)
        .allMatch(feed -> feed.get("event_count").asLong() == savedCount);
    assertThat(report.at("/measured/figures/cpu_micros_per_edit/0").asDouble()).isPositive();
    assertThat(cluster.getClient().get("/_cat/indices?format=json").requireSuccess()).isEmpty();
  }
}
