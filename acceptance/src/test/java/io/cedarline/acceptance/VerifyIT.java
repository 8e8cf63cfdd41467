package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.PortBlock;
import io.cedarline.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

/** A short run of {@code cedarline verify}. The record stays in {@code target/verify}. */
class VerifyIT {
  @Test
  void findsNoViolationUnderLoadAndFaults() throws IOException {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    try (PortBlock ports = PortBlock.reserve()) {
      String arguments =
          "verify --seed 1 --duration 45s --fault-interval 2s --documents 5000 --clients 3 --rate"
              + " 3000 --max-shards 8 --memory 3gb --cores 3 --base-port "
              + ports.getBasePort();
      int exitCode =
          Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments.split(" "));
      assertThat(exitCode).as("%s", output).isZero();
    }
    assertThat(output.toString())
        .containsPattern("[1-9][0-9,]* acknowledged writes compared with the feed")
        .containsPattern("[1-9][0-9]* faults injected")
        .contains("PASSED");
  }
}
