package io.cedarline.server.node;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Decides which certificates a node accepts from sinks. */
final class SinkTrust {
  private SinkTrust() {}

  /** Trusts the JDK's authorities, the cluster's own, and those configured for sinks. */
  static SSLContext createContext(NodeConfig config) throws IOException {
    List<X509Certificate> authorities = new ArrayList<>(loadDefaultAuthorities());
    authorities.addAll(config.sinkAuthorities());
    if (config.security() != null) {
      authorities.addAll(config.security().tls().authorities());
    }
    return ((JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorities)
                .build())
        .context();
  }

  private static List<X509Certificate> loadDefaultAuthorities() throws IOException {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init((KeyStore) null);
      return List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the JDK's certificate authorities", e);
    }
  }
}
