package io.cedarline.queue;

import static io.cedarline.queue.QueueClient.FEED;
import static io.cedarline.queue.QueueClient.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.sink.SinkBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a real queue process with SIGKILL while its log is growing. */
@Timeout(300)
class QueueKillTest {
  private static final List<HashRange> RANGES = HashRange.ALL.divide(3);
  private static final int KILL_COUNT = 6;

  @TempDir private Path directory;
  private Process process;

  private QueueClient startProcess() throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                QueueProcessMain.class.getName(),
                directory.resolve("data").toString())
            .redirectError(directory.resolve("stderr.log").toFile())
            .start();
    String port = process.inputReader(UTF_8).readLine();
    assertThat(port).as(Files.readString(directory.resolve("stderr.log"))).isNotNull();
    return new QueueClient(Integer.parseInt(port));
  }

  @AfterEach
  void killProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  private static long sendBatch(QueueClient client, SinkBatch batch)
      throws IOException, InterruptedException {
    return client.appendBatch("prices", FEED, batch).cursor().findMinimum().orElseThrow();
  }

  /** Appends until the queue dies, and returns the last position that it confirmed. */
  private static long publishUntilKilled(
      QueueClient client, HashRange range, CountDownLatch started) throws InterruptedException {
    long position = 0;
    try {
      while (true) {
        long previous = position;
        position = sendBatch(client, createBatch(range, position, position + 200, 5000));
        if (previous > 0) {
          started.countDown();
        }
      }
    } catch (IOException _) {
      return position;
    }
  }

  @Test
  void confirmedEventsSurviveAndCursorsMatchEvents() throws Exception {
    Path logFile = directory.resolve("data/topics/prices/events.log");
    long[] confirmed = new long[RANGES.size()];
    for (int round = 0; round < KILL_COUNT; round++) {
      try (QueueClient client = startProcess();
          ExecutorService threads = Executors.newCachedThreadPool()) {
        assertCursorsCover(client, confirmed);
        CountDownLatch started = new CountDownLatch(RANGES.size());
        List<Future<Long>> publishers = new ArrayList<>();
        for (HashRange range : RANGES) {
          publishers.add(threads.submit(() -> publishUntilKilled(client, range, started)));
        }
        started.await();
        long size = Files.size(logFile);
        while (Files.size(logFile) == size) {
          Thread.onSpinWait();
        }
        killProcess();
        for (int i = 0; i < confirmed.length; i++) {
          confirmed[i] = Math.max(confirmed[i], publishers.get(i).get());
        }
      }
    }
    try (QueueClient client = startProcess()) {
      assertCursorsCover(client, confirmed);
      for (HashRange range : RANGES) {
        long position = sendBatch(client, createBatch(range, 0, 0, 0));
        assertThat(client.readSequences("prices", range))
            .isEqualTo(LongStream.range(0, position).boxed().toList());
      }
    }
  }

  private static void assertCursorsCover(QueueClient client, long[] confirmed) throws Exception {
    for (int i = 0; i < confirmed.length; i++) {
      assertThat(sendBatch(client, createBatch(RANGES.get(i), 0, 0, 0)))
          .isGreaterThanOrEqualTo(confirmed[i]);
    }
  }

  @Test
  void secondProcessCannotUseTheDataDirectory() throws IOException {
    startProcess().close();
    assertThatThrownBy(() -> QueueProcessMain.startQueue(directory.resolve("data")))
        .hasMessageContaining("another queue process");
  }
}
