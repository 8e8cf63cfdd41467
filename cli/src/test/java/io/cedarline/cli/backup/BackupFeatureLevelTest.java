package io.cedarline.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Backs up and restores an empty index of a mock cluster whose feature level changes. */
class BackupFeatureLevelTest {
  @TempDir private Path directory;
  private final AtomicInteger level = new AtomicInteger();
  private final List<String> changedPaths = new CopyOnWriteArrayList<>();
  private final StringWriter output = new StringWriter();
  private volatile int levelAfterFirstDescription;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (!exchange.getRequestMethod().equals("GET")) {
      changedPaths.add(path);
    }
    String body =
        switch (path) {
          case "/_alias", "/*/_alias" -> "{'items': {'aliases': {}}}";
          case "/_cluster/feature_level" -> "{'level': %d}".formatted(level.get());
          case "/items/_backup" ->
              "{'name': 'items', 'uuid': 'source', 'cursors': ['first'], 'feature_level': %d}"
                  .formatted(level.getAndSet(levelAfterFirstDescription));
          // An empty page consists of the checksum 0.
          case "/_backup/first" -> "{'page': 'AAAAAA=='}";
          case "/items/_restore" -> "{'uuid': 'target'}";
          default -> "{}";
        };
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }

  private int runCommand(Object command) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(command)
        .setOut(writer)
        .setErr(writer)
        .execute(directory.toString(), "--url=http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void writeBackup(int firstLevel, int lastLevel) {
    level.set(firstLevel);
    levelAfterFirstDescription = lastLevel;
    assertThat(runCommand(new BackupCommand())).as("%s", output).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void firstLevelRefusesABackupThatEndedAtTheSecond(int firstLevel) {
    writeBackup(firstLevel, 2);
    level.set(1);

    assertThat(runCommand(new RestoreCommand())).isOne();

    assertThat(output.toString()).contains("needs feature level 2, but the cluster is at level 1");
    assertThat(changedPaths).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 1, 2", "1, 2, 2", "2, 2, 2"})
  void restoresABackupOfTheSameOrAnEarlierLevel(int firstLevel, int lastLevel, int targetLevel) {
    writeBackup(firstLevel, lastLevel);
    level.set(targetLevel);

    assertThat(runCommand(new RestoreCommand())).as("%s", output).isZero();

    assertThat(changedPaths).endsWith("/_restore/target/_finish");
  }
}
