package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.PortBlock;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void reconcilesFourFeedsAndCleansUpAlthoughItsFirstPortIsTaken(@TempDir Path directory)
      throws Exception {
    Path dataDirectory = directory.resolve("data");
    try (PortBlock ports = PortBlock.reserve()) {
      String takenPort = Integer.toString(ports.guard().getLocalPort());
      CommandProcess.Result result =
          CommandProcess.runToExit(
              directory,
              List.of(
                  "demo",
                  "--listings",
                  "5000",
                  "--base-port",
                  takenPort,
                  "--data",
                  dataDirectory.toString()));

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(result.output())
          .contains("killed n", "restarted n", "split 4 shards into 8", "\nMATCH");
      for (String feed : List.of("pricing", "fraud", "notifications", "audit")) {
        assertThat(result.output()).containsPattern(feed + " +[1-9][0-9,]+( +0){5}\n");
      }
      assertThat(dataDirectory).isEmptyDirectory();
    }
  }
}
