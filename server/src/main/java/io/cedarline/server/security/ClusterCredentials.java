package io.cedarline.server.security;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.security.CredentialCommands;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.Credential;
import io.cedarline.common.security.Principal;
import io.cedarline.http.CredentialVerifier;
import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Verifies credentials against this node's copy of the cluster state. Permissions are read from it
 * for each request, so a deletion takes effect on open connections. Thread-safe.
 */
public final class ClusterCredentials implements CredentialVerifier {
  private static final String UNKNOWN_USER_HASH = PasswordHashes.createUnmatchableHash();

  private record KeyIndex(long stateVersion, Map<String, Principal> principalsByDigest) {}

  private final MetadataClient metadata;
  private final Executor hashingThread = new HashingThread();
  private final PasswordChecker passwords =
      new PasswordChecker(hashingThread, PasswordHashes::matches);
  private volatile KeyIndex keyIndex = new KeyIndex(0, Map.of());

  /** Registers commands, so it must be created before the node starts. */
  public ClusterCredentials(MetadataClient metadata) {
    this.metadata = metadata;
    CredentialCommands.registerAll(metadata);
  }

  @Override
  public CompletableFuture<Optional<Principal>> verifyApiKey(String digest) {
    return metadata.resolve(state -> Optional.ofNullable(getPrincipalsByDigest(state).get(digest)));
  }

  private Map<String, Principal> getPrincipalsByDigest(ClusterState state) {
    KeyIndex index = keyIndex;
    if (index.stateVersion() != state.version()) {
      index =
          new KeyIndex(
              state.version(),
              state.credentials().values().stream()
                  .filter(each -> each.kind() == Credential.Kind.API_KEY)
                  .collect(Collectors.toMap(Credential::secretHash, Credential::principal)));
      keyIndex = index;
    }
    return index.principalsByDigest();
  }

  /** An unknown name costs a hash too, so that the response time does not reveal which exist. */
  @Override
  public CompletableFuture<Optional<Principal>> verifyPassword(
      String name, String password, InetAddress client) {
    return metadata
        .resolve(state -> findPasswordHash(state, name).orElse(UNKNOWN_USER_HASH))
        .thenCompose(
            hash ->
                passwords
                    .check(name, hash, password, client)
                    .thenApply(isRight -> isRight ? findPrincipal(name, hash) : Optional.empty()));
  }

  private static Optional<String> findPasswordHash(ClusterState state, String name) {
    return Optional.ofNullable(state.credentials().get(name))
        .filter(each -> each.kind() == Credential.Kind.USER)
        .map(Credential::secretHash);
  }

  /** The user may have changed while the password waited for its hash. */
  private Optional<Principal> findPrincipal(String name, String hash) {
    return Optional.ofNullable(metadata.getState().credentials().get(name))
        .filter(user -> user.secretHash().equals(hash))
        .map(Credential::principal);
  }

  CompletableFuture<String> hashPassword(String password) {
    return CompletableFuture.supplyAsync(() -> PasswordHashes.computeHash(password), hashingThread);
  }
}
