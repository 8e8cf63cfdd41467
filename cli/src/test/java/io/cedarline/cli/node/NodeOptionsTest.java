package io.cedarline.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.NodeId;
import io.cedarline.server.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeOptionsTest {
  @TempDir private Path directory;

  private NodeConfig parseConfig(String file, Map<String, String> environment, String... flags)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(flags));
    arguments.add("--config=" + Files.writeString(directory.resolve("node.properties"), file));
    NodeStartCommand command = new NodeStartCommand();
    new CommandLine(command)
        .setDefaultValueProvider(new NodeDefaults(environment))
        .parseArgs(arguments.toArray(String[]::new));
    return command.options.createConfig();
  }

  @Test
  void flagsOverrideTheEnvironmentWhichOverridesTheFile() throws IOException {
    String file =
        """
        # A comment.
        data = /var/lib/cedarline
        name = file
        cluster-name = file
        cluster-uuid = 00000000-0000-0001-0000-000000000002
        zone = file
        port = 7000
        insecure = true
        native-memory = 1gb
        seeds = a=10.0.0.1:9300, b=[::1]:9300
        """;
    Map<String, String> environment =
        Map.of("CEDARLINE_NODE_NAME", "variable", "CEDARLINE_NODE_CLUSTER_NAME", "variable");
    NodeConfig config = parseConfig(file, environment, "--name", "flag");
    assertThat(List.of(config.name().name(), config.clusterName(), config.zone()))
        .containsExactly("flag", "variable", "file");
    assertThat(config.clusterUuid()).isEqualTo(new UUID(1, 2));
    assertThat(config.transportPort()).isEqualTo(7100);
    assertThat(config.insecure()).isTrue();
    assertThat(config.nativeMemoryBytes()).isEqualTo(1L << 30);
    assertThat(config.seeds())
        .isEqualTo(Map.of(new NodeId("a"), "10.0.0.1:9300", new NodeId("b"), "[::1]:9300"));
  }

  @Test
  void defaultsToALoopbackNodeThatIsItsOwnSeed() throws IOException {
    NodeConfig config = parseConfig("data = d\ninsecure = false", Map.of());
    assertThat(config.insecure()).isFalse();
    assertThat(config.seeds()).isEqualTo(Map.of(new NodeId("n0"), "127.0.0.1:9300"));
  }

  @ParameterizedTest
  @CsvSource({
    "prot = 1, unknown key [prot]",
    "cluster-uuid = _na_, --cluster-uuid",
    "port = high, --port",
    "security =, empty or quoted",
    "security = \"/etc/cedarline\", empty or quoted",
    "port = 70000, [port]",
    "name = ../a, [name]",
    "seeds = a=nowhere, host:port",
    "host = 0.0.0.0, [publish-host]",
    "native-memory = 1mb, [native-memory]",
    "runtime-directory = d/run, outside"
  })
  void namesAnInvalidSetting(String line, String cause) {
    assertThatThrownBy(() -> parseConfig("data = d\n" + line, Map.of()))
        .hasMessageContaining(cause);
  }
}
