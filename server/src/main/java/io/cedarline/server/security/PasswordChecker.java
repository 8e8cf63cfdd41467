package io.cedarline.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.ApiKeys;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Checks passwords against slow hashes, and remembers the answers. New passwords wait in a bounded
 * queue, of which one client address gets a small share. Thread-safe.
 *
 * <p>A client that may not queue a password gets a 429 even for the right one, unless it has sent
 * that one before. Otherwise the 429 would mark a guess as wrong without the cost of a hash.
 */
final class PasswordChecker {
  static final int MAX_PENDING_COUNT = 32;
  static final int MAX_PENDING_COUNT_PER_CLIENT = 4;
  private static final int MAX_CACHED_COUNT = 16_384;

  /** {@code attempt} is the digest of a stored hash, a name and a password. */
  private record Login(String attempt, InetAddress client) {}

  private record PendingCheck(InetAddress client, CompletableFuture<Boolean> result) {}

  private final Executor hashingExecutor;
  private final BiPredicate<String, String> matcher;
  private final Cache<Login, Boolean> knownLogins = createCache();
  private final Cache<String, Boolean> rightAttempts = createCache();
  private final Cache<String, Boolean> wrongAttempts = createCache();

  /** Guarded by {@code this}. */
  private final Map<String, PendingCheck> pendingChecks = new HashMap<>();

  /** {@code matcher} takes a hash and a password, and runs on {@code hashingExecutor}. */
  PasswordChecker(Executor hashingExecutor, BiPredicate<String, String> matcher) {
    this.hashingExecutor = hashingExecutor;
    this.matcher = matcher;
  }

  private static <K> Cache<K, Boolean> createCache() {
    return Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).executor(Runnable::run).build();
  }

  /** Completes with whether {@code password} matches {@code hash}, or fails with a 429. */
  CompletableFuture<Boolean> check(String name, String hash, String password, InetAddress client) {
    // A new password has a new salt, so no remembered answer outlives a change.
    Login login = new Login(ApiKeys.computeDigest(hash + ":" + name + ":" + password), client);
    if (knownLogins.getIfPresent(login) != null) {
      return CompletableFuture.completedFuture(true);
    }
    return checkNewLogin(login, hash, password)
        .thenApply(
            isRight -> {
              if (isRight) {
                knownLogins.put(login, true);
              }
              return isRight;
            });
  }

  private synchronized CompletableFuture<Boolean> checkNewLogin(
      Login login, String hash, String password) {
    String attempt = login.attempt();
    PendingCheck pending = pendingChecks.get(attempt);
    if (pending != null) {
      return pending.result();
    }
    if (wrongAttempts.getIfPresent(attempt) != null) {
      return CompletableFuture.completedFuture(false);
    }
    if (!hasQueueCapacity(login.client())) {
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
    pendingChecks.put(attempt, new PendingCheck(login.client(), result));
    return result;
  }

  private boolean hasQueueCapacity(InetAddress client) {
    return pendingChecks.size() < MAX_PENDING_COUNT
        && pendingChecks.values().stream().filter(each -> each.client().equals(client)).count()
            < MAX_PENDING_COUNT_PER_CLIENT;
  }

  private boolean computeAnswer(String attempt, String hash, String password) {
    try {
      boolean isRight = matcher.test(hash, password);
      (isRight ? rightAttempts : wrongAttempts).put(attempt, true);
      return isRight;
    } finally {
      synchronized (this) {
        pendingChecks.remove(attempt);
      }
    }
  }
}
