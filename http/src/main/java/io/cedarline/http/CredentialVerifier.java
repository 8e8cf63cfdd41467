package io.cedarline.http;

import io.cedarline.common.security.Principal;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks credentials that are stored outside a server's configuration. No method may block. */
public interface CredentialVerifier {
  /** Knows no credential. */
  CredentialVerifier EMPTY =
      new CredentialVerifier() {
        @Override
        public CompletableFuture<Optional<Principal>> verifyApiKey(String digest) {
          return CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<Principal>> verifyPassword(
            String name, String password, InetAddress client) {
          return CompletableFuture.completedFuture(Optional.empty());
        }
      };

  CompletableFuture<Optional<Principal>> verifyApiKey(String digest);

  CompletableFuture<Optional<Principal>> verifyPassword(
      String name, String password, InetAddress client);
}
