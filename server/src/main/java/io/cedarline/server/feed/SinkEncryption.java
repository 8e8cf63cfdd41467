package io.cedarline.server.feed;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.SinkCipher;
import io.cedarline.feed.SinkConfig;
import io.cedarline.http.ServerSecurity;
import org.jspecify.annotations.Nullable;

/** Converts a sink from a request to its stored form. Thread-safe. */
public record SinkEncryption(MetadataClient metadata, @Nullable ServerSecurity security) {
  SinkConfig encryptSink(SinkConfig sink) {
    return security == null || metadata.getState().featureLevel() < FeatureLevel.THIRD
        ? sink
        : new SinkCipher(security.sinkKey()).encryptCredentials(sink);
  }

  /** A repeated creation must equal its consumer, whose sink may predate the encryption. */
  SinkConfig encryptUnlessStored(String consumerName, SinkConfig sink) {
    ConsumerConfig stored = metadata.getState().consumers().get(consumerName);
    return stored != null && sink.equals(stored.sink()) ? sink : encryptSink(sink);
  }
}
