package io.cedarline.acceptance;

import io.cedarline.acceptance.fixture.Npm;
import io.cedarline.acceptance.fixture.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Installs, lints and runs {@code src/test/javascript}, which uses the official client. */
class JavaScriptClientIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static Npm npm;

  @BeforeAll
  static void installDependencies() throws Exception {
    npm =
        new Npm(
            Path.of("src/test/javascript"),
            Map.of("CEDARLINE_URL", cluster.getNode(0).getUrl().toString()));
    npm.installDependencies();
  }

  @Test
  void theScriptsPassTheLinter() throws Exception {
    npm.runCommand("run", "lint");
  }

  @Test
  void theClientWorksUnchanged() throws Exception {
    npm.runTests();
  }
}
