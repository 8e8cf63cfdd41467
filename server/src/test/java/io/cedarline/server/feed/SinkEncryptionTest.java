package io.cedarline.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.feed.SinkCipher;
import io.cedarline.feed.SinkConfig;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.state.ClusterState;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkEncryptionTest {
  private static ClusterState createState(int featureLevel) {
    return ClusterState.EMPTY.toBuilder().setFeatureLevel(featureLevel).build();
  }

  @ParameterizedTest
  @CsvSource({"2, 2, true", "2, 3, false", "3, 3, false"})
  void encryptsAtTheLevelOfTheClusterAlthoughTheNodeLags(
      int localLevel, int clusterLevel, boolean isPlain) {
    MetadataClient metadata =
        (MetadataClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MetadataClient.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getState" -> createState(localLevel);
                      case "readLatestState" ->
                          CompletableFuture.completedFuture(createState(clusterLevel));
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    SinkCipher cipher = new SinkCipher(new SecretKeySpec(new byte[32], "AES"));
    SinkConfig sink = SinkConfig.parse("https://127.0.0.1", "pricing").withApiKey("secret");

    SinkConfig stored = new SinkEncryption(metadata, cipher).encryptSink(sink).resultNow();

    assertThat(SinkCipher.hasPlainCredentials(stored)).isEqualTo(isPlain);
    assertThat(cipher.decryptCredentials(stored)).isEqualTo(sink);
  }
}
