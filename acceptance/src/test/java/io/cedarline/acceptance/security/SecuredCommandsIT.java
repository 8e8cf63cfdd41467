package io.cedarline.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class SecuredCommandsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1).enableSecurity();

  @TempDir private Path directory;

  private Result runCommand(String... arguments) throws Exception {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--url=" + cluster.getNode(0).getUrl());
    return CommandProcess.runToExit(directory, all);
  }

  private static String formatTrustOption() {
    return "--ca-certificate=" + cluster.getSecrets().getAuthorityFile();
  }

  private static String formatKeyOption() {
    return "--api-key-file=" + cluster.getSecrets().getAdminKeyFile();
  }

  private static Stream<CommandSpec> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec()),
        command.getSubcommands().values().stream().flatMap(SecuredCommandsIT::listCommands));
  }

  @Test
  void offersCredentialsWithEveryUrlOption() {
    assertThat(
            listCommands(Main.createCommandLine())
                .filter(command -> command.findOption("--url") != null))
        .isNotEmpty()
        .allSatisfy(
            command ->
                assertThat(command.optionsMap())
                    .as(command.qualifiedName())
                    .containsKeys("--ca-certificate", "--api-key-file", "--user"));
  }

  @Test
  void namesWhatIsMissing() throws Exception {
    Result withoutTrust = runCommand("status", formatKeyOption());
    Result withoutKey = runCommand("status", formatTrustOption());

    assertThat(List.of(withoutTrust.exitCode(), withoutKey.exitCode())).containsOnly(1);
    assertThat(withoutTrust.output()).contains("--ca-certificate");
    assertThat(withoutKey.output()).contains("[Authorization] is missing");
  }

  @Test
  void loadsAFileAsAUser() throws Exception {
    cluster
        .getClient()
        .send(
            "PUT",
            "/_security/users/loader",
            "{\"password\":\"loader password\",\"roles\":[\"admin\"]}")
        .requireSuccess();
    Path passwordFile = Files.writeString(directory.resolve("password"), "loader password\r\n");
    Path input =
        Files.writeString(directory.resolve("listings.csv"), "title,price\nlamp,5\nsofa,7\n");
    Result result =
        runCommand(
            "load",
            input.toString(),
            "--index=loaded",
            formatTrustOption(),
            "--user=loader",
            "--password-file=" + passwordFile);

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(countDocuments("loaded")).isEqualTo(2);
  }

  @Test
  void loadsAndAppendsRowsWithoutIdsWithOnlyReadAndWrite() throws Exception {
    cluster
        .getClient()
        .send("PUT", "/sales", "{\"mappings\":{\"properties\":{\"price\":{\"type\":\"long\"}}}}")
        .checkSuccess();
    String keyOption = createKeyOption("writer", "[\"read\",\"write\"]");
    for (int price = 0; price < 2; price++) {
      Path input = Files.writeString(directory.resolve("sales.csv"), "price\n" + price);
      Result result =
          runCommand(
              "load",
              input.toString(),
              "--index=sales",
              "--append",
              "--state-directory=" + directory,
              formatTrustOption(),
              keyOption);
      assertThat(result.exitCode()).as(result.output()).isZero();
    }
    assertThat(countDocuments("sales")).isEqualTo(2);
  }

  private String createKeyOption(String name, String rolesJson) throws IOException {
    String key =
        cluster
            .getClient()
            .send("PUT", "/_security/api_keys/" + name, "{\"roles\":" + rolesJson + "}")
            .requireSuccess()
            .get("api_key")
            .asText();
    return "--api-key-file=" + Files.writeString(directory.resolve(name + ".apikey"), key);
  }

  @Test
  void backsUpAndRestoresOnlyAsAnAdmin() throws Exception {
    cluster.getClient().send("PUT", "/original", null).checkSuccess();
    cluster.getClient().send("PUT", "/original/_doc/1?timeout=50s", "{}").checkSuccess();
    String readerOption = createKeyOption("reader", "[\"read\"]");
    String backup = directory.resolve("backup").toString();

    Result refused =
        runCommand("backup", backup, "--index=original", formatTrustOption(), readerOption);
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.output()).contains("403", "admin");
    Result saved =
        runCommand("backup", backup, "--index=original", formatTrustOption(), formatKeyOption());
    assertThat(saved.exitCode()).as(saved.output()).isZero();
    Result restored =
        runCommand("restore", backup, "--as=restored", formatTrustOption(), formatKeyOption());
    assertThat(restored.exitCode()).as(restored.output()).isZero();
    assertThat(countDocuments("restored")).isOne();
  }

  private static int countDocuments(String index) throws IOException {
    cluster.getClient().send("POST", "/" + index + "/_refresh", null).requireSuccess();
    return cluster.getClient().get("/" + index + "/_count").requireSuccess().get("count").asInt();
  }

  @Test
  void benchmarksThroughTheSecuredQueue() throws Exception {
    Result result =
        runCommand(
            "bench",
            "peak",
            "--listings=2000",
            "--warmup=1s",
            "--duration=1s",
            "--edit-rate=50",
            "--search-rate=10",
            "--concurrency=1",
            "--queue-url=" + cluster.getQueue().getUrl(),
            "--queue-api-key-file=" + cluster.getSecrets().getQueueWriterKeyFile(),
            formatTrustOption(),
            formatKeyOption());

    // An overloaded machine may shed a search, which gives 3. A wrong answer gives 1.
    assertThat(result.exitCode()).as(result.output()).isIn(0, 3);
  }
}
