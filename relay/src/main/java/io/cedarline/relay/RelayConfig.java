package io.cedarline.relay;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a relay writes, and where.
 *
 * @param kafkaProperties for all Kafka clients, including {@code bootstrap.servers}
 * @param partitionCount with which a missing topic is created; null to require that it exists
 * @param writesTombstones whether a record without a value follows each delete event
 * @param omitsOversizedDocuments whether an event above the topic's limit is sent without its
 *     documents, instead of stopping the relay
 * @param acceptedConsumerUuid a consumer that may start at its committed position although the
 *     topic has records that its cursor does not account for
 * @param pageDecision about the page for which a relay has exited
 */
public record RelayConfig(
    Map<String, String> kafkaProperties,
    String topic,
    @Nullable Integer partitionCount,
    boolean writesTombstones,
    boolean omitsOversizedDocuments,
    @Nullable String acceptedConsumerUuid,
    @Nullable PageDecision pageDecision) {
  /** Whether the expired events of the cursor at {@code cursorOffset} are written again. */
  public record PageDecision(long cursorOffset, boolean isReplay) {}

  public RelayConfig {
    KafkaClients.checkProperties(kafkaProperties);
    if (partitionCount != null && partitionCount < 1) {
      throw new IllegalArgumentException(
          "the partition count must be at least 1, but is " + partitionCount);
    }
  }

  String getCursorTopic() {
    return topic + ".cursors";
  }

  /** Neither name can contain the separator. */
  String formatTransactionalId(String consumerName) {
    return "cedarline-relay/" + topic + "/" + consumerName;
  }

  /** Leaves out the properties, which may hold passwords. */
  @Override
  public String toString() {
    return "relay to topic [" + topic + "]";
  }
}
