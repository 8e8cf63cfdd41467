package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.ReadOptions;
import io.cedarline.client.http.ApiException;
import io.cedarline.client.http.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Java client on a cluster with TLS and roles. */
class SecuredClientIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1).enableSecurity();

  private static CedarlineClient connect(Credentials credentials) throws IOException {
    return CedarlineClient.create(
        EditLoad.getUrls(cluster),
        CedarlineClient.DEFAULT_SETTINGS
            .withTrustedCertificates(cluster.getSecrets().getAuthorityFile())
            .withCredentials(credentials));
  }

  private static String createCredential(String path, String body) throws IOException {
    return cluster
        .getClient()
        .send("PUT", "/_security/" + path, body)
        .requireSuccess()
        .path("api_key")
        .asText();
  }

  @Test
  void writesWithAPasswordAndConsumesWithAnApiKey() throws Exception {
    cluster.createIndex("listings", "{\"settings\":{\"number_of_replicas\":0}}");
    cluster
        .getClient()
        .send("PUT", "/_feed/pricing?timeout=50s", "{\"index\":\"listings\"}")
        .checkSuccess();
    createCredential("users/seller", "{\"roles\":[\"write\"],\"password\":\"a long pässword\"}");
    String apiKey =
        createCredential("api_keys/pricing", "{\"roles\":[\"feed\"],\"consumers\":[\"pricing\"]}");
    CedarlineClient writer = connect(Credentials.ofPassword("seller", "a long pässword"));
    CedarlineClient reader = connect(Credentials.ofApiKey(apiKey));

    Write write = Write.index("listings", "L1", "{}");
    assertThat(reader.writeBulk(List.of(write)))
        .singleElement()
        .isInstanceOf(WriteResult.NotApplied.class);
    assertThat(writer.write(write)).isInstanceOf(WriteResult.Saved.class);

    FeedConsumer consumer = reader.getConsumer("pricing");
    FeedPage page =
        consumer.readPage(null, ReadOptions.DEFAULT.withMaxWait(Duration.ofSeconds(10)));
    assertThat(page.events()).hasSize(1);
    assertThatThrownBy(() -> writer.getConsumer("pricing").commit(page.endCursor()))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(403));
    consumer.commit(page.endCursor());
    assertThat(consumer.fetchStatus().path("lag_events").asInt(-1)).isZero();
  }

  @Test
  void doesNotRetryWithAnUntrustedCertificate() throws Exception {
    CedarlineClient client = CedarlineClient.create(EditLoad.getUrls(cluster));
    assertThatThrownBy(() -> client.getDocument("listings", "L1"))
        .isInstanceOf(SSLHandshakeException.class);
    assertThat(client.writeBulk(List.of(Write.delete("listings", "L1"))))
        .singleElement()
        .isInstanceOf(WriteResult.NotApplied.class);
  }
}
