/**
 * Relays a pull consumer's feed into a Kafka topic exactly once. Each Kafka transaction holds one
 * page of events and the cursor after it; start with {@link io.cedarline.relay.KafkaRelay}.
 */
package io.cedarline.relay;
