package io.cedarline.relay;

import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Stores each page and its cursor in one Kafka transaction. It need not compare cursors: {@code
 * start} was read in the producer's epoch, and Kafka refuses that epoch once another relay has
 * started. The relay's thread owns it, and discards it after any failure.
 */
record TransactionalStore(
    FeedConsumer consumer,
    PageWriter writer,
    EventEncoder encoder,
    CursorRecord start,
    TransactionLimits limits,
    IntConsumer eventCountListener)
    implements FeedStore<IOException> {

  @Override
  public @Nullable String loadCursor() {
    return start.cursor();
  }

  @Override
  public void storePage(FeedPage page) throws IOException {
    // Only a cursor makes the cluster refuse a read from a recreated consumer.
    if (page.startCursor() == null
        && !consumer.fetchStatus().path("uuid").asText().equals(start.consumerUuid())) {
      throw new RelayException(
          "consumer ["
              + consumer.getName()
              + "] was deleted and created again, so events may be missing");
    }
    int eventCount = page.events().size();
    long startNanos = System.nanoTime();
    try {
      writer.commitEvents(
          start.withCursor(page.endCursor()),
          encoder.encodeEvents(page.events()),
          PageReference.of(page, encoder.getPartitionCount()));
    } catch (KafkaException e) {
      limits.recordFailure(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
      throw e;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    limits.recordCommit(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
    eventCountListener.accept(eventCount);
  }
}
