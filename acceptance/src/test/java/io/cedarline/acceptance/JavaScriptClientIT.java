package io.cedarline.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import java.io.File;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Installs, lints and runs {@code src/test/javascript}, which uses the official client. */
class JavaScriptClientIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @BeforeAll
  static void installDependencies() throws Exception {
    runCommand("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund");
  }

  @Test
  void theScriptsPassTheLinter() throws Exception {
    runCommand("npm", "run", "lint");
  }

  @Test
  void theClientWorksUnchanged() throws Exception {
    assertThat(runCommand("npm", "test")).containsPattern("# pass [1-9]").contains("# fail 0");
  }

  private static String runCommand(String... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(new File("src/test/javascript"))
            .redirectErrorStream(true);
    builder.environment().put("CEDARLINE_URL", cluster.getNode(0).getUrl().toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
