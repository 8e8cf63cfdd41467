package io.cedarline.acceptance;

import io.cedarline.acceptance.fixture.Npm;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.common.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs {@code console/src/test} in headless Chromium, with and without authentication. */
class ConsoleIT {
  @RegisterExtension static final TestCluster secured = new TestCluster(3).enableSecurity();
  @RegisterExtension static final TestCluster open = new TestCluster(1).withName("open");

  @Test
  void theConsoleWorksInABrowser() throws Exception {
    secured.createIndex("listings", "{\"settings\":{\"number_of_shards\":2}}");
    Map<String, Object> fixture =
        Map.of(
            "securedUrl",
            secured.getNode(0).getUrl(),
            "adminKey",
            Files.readString(secured.getSecrets().getAdminKeyFile()).strip(),
            "secondNodePid",
            secured.getNode(1).getPid(),
            "otherNodePid",
            secured.getNode(2).getPid(),
            "openNodePid",
            open.getNode(0).getPid(),
            "openUrl",
            open.getNode(0).getUrl());
    Npm npm =
        new Npm(
            Path.of("..", "console"),
            Map.of(
                "CEDARLINE_FIXTURE", Json.MAPPER.writeValueAsString(fixture),
                "NODE_EXTRA_CA_CERTS",
                    secured.getSecrets().getAuthorityFile().toAbsolutePath().toString()));
    npm.installDependencies();
    npm.runTests();
  }
}
