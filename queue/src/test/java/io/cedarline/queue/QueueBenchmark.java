package io.cedarline.queue;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.sink.SinkBatch;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Fills topic {@code benchmark} of a running, empty queue on loopback from several publishers, and
 * prints the rate. Arguments: port, publisher count, batches per publisher, events per batch,
 * padding bytes per event.
 */
public final class QueueBenchmark {
  private QueueBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int publisherCount = Integer.parseInt(arguments[1]);
    int batchCount = Integer.parseInt(arguments[2]);
    int batchSize = Integer.parseInt(arguments[3]);
    int paddingBytes = Integer.parseInt(arguments[4]);
    try (QueueClient client = new QueueClient(Integer.parseInt(arguments[0]));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Callable<Void>> publishers =
          HashRange.ALL.divide(publisherCount).stream()
              .<Callable<Void>>map(
                  range -> () -> publishBatches(client, range, batchCount, batchSize, paddingBytes))
              .toList();
      long startNanos = System.nanoTime();
      for (Future<Void> publisher : threads.invokeAll(publishers)) {
        publisher.get();
      }
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      JsonNode topic = client.getJson("/topics/benchmark");
      long eventCount = topic.get("next_offset").asLong();
      if (eventCount != (long) publisherCount * batchCount * batchSize) {
        throw new IllegalStateException("the topic holds " + eventCount + " events");
      }
      System.out.printf(
          "%d events in %.1f s: %.0f events/s%n", eventCount, seconds, eventCount / seconds);
    }
  }

  private static Void publishBatches(
      QueueClient client, HashRange range, int batchCount, int batchSize, int paddingBytes)
      throws Exception {
    byte[] event = QueueClient.createBatch(range, 0, 1, paddingBytes).events().getFirst();
    List<byte[]> events = Collections.nCopies(batchSize, event);
    for (long from = 0; from < (long) batchCount * batchSize; from += batchSize) {
      client.appendBatch(
          "benchmark", QueueClient.FEED, new SinkBatch(range, 0, from, from + batchSize, events));
    }
    return null;
  }
}
