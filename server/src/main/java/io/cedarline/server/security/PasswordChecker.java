package io.cedarline.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.ApiKeys;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Checks passwords against slow hashes, and remembers the answers. New passwords wait in a bounded
 * queue, of which one client address gets a small share. Thread-safe.
 *
 * <p>A client that may not queue a password gets a 429 even for the right one. Otherwise the 429
 * would mark a guess as wrong without the cost of a hash. A known login is exempt until its address
 * gets a 429 for its user, and again after the next hash, so each hash allows one more guess.
 */
final class PasswordChecker {
  static final int MAX_PENDING_COUNT = 32;
  private static final int MAX_PENDING_COUNT_PER_ADDRESS = 8;
  static final int MAX_PENDING_COUNT_PER_CLIENT = 4;
  private static final int MAX_CACHED_COUNT = 16_384;

  private record Client(String userName, InetAddress address) {}

  /**
   * A client's accepted password.
   *
   * @param attempt the digest of a stored hash, a name and a password
   * @param minHashCount the value of {@code hashCount} from which it needs no queue capacity
   */
  private record KnownLogin(String attempt, long minHashCount) {}

  private record PendingCheck(Client client, CompletableFuture<Boolean> result) {}

  private final Executor hashingExecutor;
  private final BiPredicate<String, String> matcher;
  private final Cache<Client, KnownLogin> knownLogins = createCache();
  private final Cache<String, Boolean> rightAttempts = createCache();
  private final Cache<String, Boolean> wrongAttempts = createCache();

  /** Guarded by {@code this}. */
  private final Map<String, PendingCheck> pendingChecks = new HashMap<>();

  /** Guarded by {@code this}. */
  private long hashCount;

  /** {@code matcher} takes a hash and a password, and runs on {@code hashingExecutor}. */
  PasswordChecker(Executor hashingExecutor, BiPredicate<String, String> matcher) {
    this.hashingExecutor = hashingExecutor;
    this.matcher = matcher;
  }

  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).executor(Runnable::run).build();
  }

  /** Completes with whether {@code password} matches {@code hash}, or fails with a 429. */
  CompletableFuture<Boolean> check(String name, String hash, String password, InetAddress address) {
    // A new password has a new salt, so no remembered answer outlives a change.
    String attempt = ApiKeys.computeDigest(hash + ":" + name + ":" + password);
    Client client = new Client(name, address);
    return checkAttempt(client, attempt, hash, password)
        .thenApply(
            isRight -> {
              if (isRight) {
                knownLogins
                    .asMap()
                    .compute(
                        client,
                        (_, known) ->
                            new KnownLogin(attempt, known == null ? 0 : known.minHashCount()));
              }
              return isRight;
            });
  }

  private synchronized CompletableFuture<Boolean> checkAttempt(
      Client client, String attempt, String hash, String password) {
    KnownLogin known = knownLogins.getIfPresent(client);
    if (known != null && hashCount >= known.minHashCount() && known.attempt().equals(attempt)) {
      return CompletableFuture.completedFuture(true);
    }
    PendingCheck pending = pendingChecks.get(attempt);
    if (pending != null) {
      return pending.result();
    }
    if (wrongAttempts.getIfPresent(attempt) != null) {
      return CompletableFuture.completedFuture(false);
    }
    if (!hasQueueCapacity(client)) {
      if (known != null) {
        knownLogins.put(client, new KnownLogin(known.attempt(), hashCount + 1));
      }
      return CompletableFuture.failedFuture(
          new CedarlineException(
              ErrorType.REJECTED,
              "too many passwords await verification; retry, or use an API key"));
    }
    if (rightAttempts.getIfPresent(attempt) != null) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> result =
        CompletableFuture.supplyAsync(
            () -> computeAnswer(attempt, hash, password), hashingExecutor);
    pendingChecks.put(attempt, new PendingCheck(client, result));
    return result;
  }

  private boolean hasQueueCapacity(Client client) {
    List<Client> waiting = pendingChecks.values().stream().map(PendingCheck::client).toList();
    return waiting.size() < MAX_PENDING_COUNT
        && waiting.stream().filter(each -> each.address().equals(client.address())).count()
            < MAX_PENDING_COUNT_PER_ADDRESS
        && waiting.stream().filter(client::equals).count() < MAX_PENDING_COUNT_PER_CLIENT;
  }

  private boolean computeAnswer(String attempt, String hash, String password) {
    try {
      boolean isRight = matcher.test(hash, password);
      (isRight ? rightAttempts : wrongAttempts).put(attempt, true);
      return isRight;
    } finally {
      synchronized (this) {
        pendingChecks.remove(attempt);
        hashCount++;
      }
    }
  }
}
