package io.cedarline.http;

import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks credentials that are stored outside a server's configuration. No method may block. */
public interface CredentialVerifier {
  /** Knows no credential. */
  CredentialVerifier EMPTY =
      new CredentialVerifier() {
        @Override
        public CompletableFuture<Optional<Authentication>> verifyApiKey(String digest) {
          return CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<Authentication>> verifyPassword(
            String name, String password, InetAddress client) {
          return CompletableFuture.completedFuture(Optional.empty());
        }
      };

  CompletableFuture<Optional<Authentication>> verifyApiKey(String digest);

  CompletableFuture<Optional<Authentication>> verifyPassword(
      String name, String password, InetAddress client);

  /** Completes once this server knows every change to a credential that preceded the call. */
  default CompletableFuture<?> awaitLatestCredentials() {
    return CompletableFuture.completedFuture(null);
  }

  /** As {@link #awaitLatestCredentials}, but only for changes that were acknowledged. */
  default CompletableFuture<?> awaitAcknowledgedCredentials() {
    return CompletableFuture.completedFuture(null);
  }
}
