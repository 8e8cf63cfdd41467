package io.cedarline.client.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * How to reach nodes. Immutable; clients with the same TLS settings share one connection pool.
 *
 * @param timeout the limit for one request to one node, including its response body. For a read of
 *     the feed, it restarts with each part of that body once two nodes have timed out.
 */
public record ConnectionSettings(
    HttpClient httpClient, @Nullable Credentials credentials, Duration timeout) {
  /** Trusts the JDK's certificate authorities, and sends no credentials. */
  public static final ConnectionSettings DEFAULT =
      new ConnectionSettings(configureHttpClient().build(), null, Duration.ofSeconds(60));

  public ConnectionSettings {
    if (timeout.toMillis() < 1) {
      throw new IllegalArgumentException("timeout must be at least 1 ms, but is " + timeout);
    }
  }

  private static HttpClient.Builder configureHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .connectTimeout(Duration.ofSeconds(5));
  }

  public ConnectionSettings withTimeout(Duration newTimeout) {
    return new ConnectionSettings(httpClient, credentials, newTimeout);
  }

  public ConnectionSettings withCredentials(@Nullable Credentials newCredentials) {
    return new ConnectionSettings(httpClient, newCredentials, timeout);
  }

  /** Host names are verified with any context. */
  public ConnectionSettings withSslContext(SSLContext context) {
    return new ConnectionSettings(
        configureHttpClient().sslContext(context).build(), credentials, timeout);
  }

  /** Trusts only the certificates in {@code pemFile}, such as a cluster's own authority. */
  public ConnectionSettings withTrustedCertificates(Path pemFile) throws IOException {
    try (InputStream input = Files.newInputStream(pemFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), each);
      }
      if (trusted.size() == 0) {
        throw new IOException("file [" + pemFile + "] contains no certificate");
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return withSslContext(context);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot read certificates from file [" + pemFile + "]: " + e.getMessage(), e);
    }
  }
}
