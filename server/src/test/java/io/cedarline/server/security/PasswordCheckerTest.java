package io.cedarline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PasswordCheckerTest {
  /** Addresses are only cache keys here; nothing connects to them. */
  private static final InetAddress APPLICATION = InetAddress.ofLiteral("127.0.0.1");

  private static final InetAddress OTHER_CLIENT = InetAddress.ofLiteral("127.0.0.2");

  private final Queue<Runnable> queuedHashes = new ArrayDeque<>();
  private final PasswordChecker checker =
      new PasswordChecker(
          queuedHashes::add, (hash, password) -> hash.equals("hash of " + password));

  private CompletableFuture<Boolean> checkPassword(String password, InetAddress client) {
    return checker.check("ann", "hash of right", password, client);
  }

  private void runHashes() {
    while (!queuedHashes.isEmpty()) {
      queuedHashes.remove().run();
    }
  }

  private void sendWrongPasswords(InetAddress client) {
    for (int index = 0; index < 100; index++) {
      checkPassword("wrong " + client + index, client);
    }
  }

  private static void assertRejected(CompletableFuture<Boolean> result) {
    assertThat(((CedarlineException) result.exceptionNow()).getType())
        .isEqualTo(ErrorType.REJECTED);
  }

  @Test
  void hashesAPasswordOnceForAllRequestsAndClients() {
    List<CompletableFuture<Boolean>> results =
        Stream.generate(() -> checkPassword("right", APPLICATION)).limit(100).toList();
    assertThat(queuedHashes).hasSize(1);
    runHashes();

    assertThat(results).allMatch(CompletableFuture::resultNow);
    assertThat(checkPassword("right", APPLICATION)).isCompletedWithValue(true);
    assertThat(checkPassword("right", OTHER_CLIENT)).isCompletedWithValue(true);
  }

  @Test
  void hashesARepeatedWrongPasswordOnce() {
    CompletableFuture<Boolean> first = checkPassword("outdated", APPLICATION);
    runHashes();

    assertThat(first).isCompletedWithValue(false);
    assertThat(checkPassword("outdated", APPLICATION)).isCompletedWithValue(false);
  }

  @Test
  void forgetsAPasswordWhenTheHashChanges() {
    checkPassword("right", APPLICATION);
    runHashes();
    CompletableFuture<Boolean> result = checker.check("ann", "hash of new", "right", APPLICATION);
    runHashes();

    assertThat(result).isCompletedWithValue(false);
  }

  @Test
  void leavesQueueCapacityForOtherClients() {
    sendWrongPasswords(OTHER_CLIENT);
    assertThat(queuedHashes).hasSize(PasswordChecker.MAX_PENDING_COUNT_PER_CLIENT);

    CompletableFuture<Boolean> result = checkPassword("right", APPLICATION);
    runHashes();
    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void servesKnownLoginsWhileTheQueueIsFull() {
    checkPassword("right", APPLICATION);
    runHashes();
    for (int index = 2; index < 50; index++) {
      sendWrongPasswords(InetAddress.ofLiteral("127.0.0." + index));
    }

    assertThat(queuedHashes).hasSize(PasswordChecker.MAX_PENDING_COUNT);
    assertThat(checkPassword("right", APPLICATION)).isCompletedWithValue(true);
  }

  @Test
  void givesAThrottledClientTheSameAnswerForRightAndWrongPasswords() {
    checkPassword("right", APPLICATION);
    runHashes();
    sendWrongPasswords(OTHER_CLIENT);

    assertRejected(checkPassword("another wrong one", OTHER_CLIENT));
    assertRejected(checkPassword("right", OTHER_CLIENT));
  }

  @Test
  void answersOneUnhashedGuessPerHashFromTheAddressOfAKnownLogin() {
    checkPassword("right", APPLICATION);
    runHashes();
    sendWrongPasswords(APPLICATION);

    assertRejected(checkPassword("right", APPLICATION));

    queuedHashes.remove().run();
    assertThat(checkPassword("right", APPLICATION)).isCompletedWithValue(true);
  }

  @Test
  void servesOtherUsersAtTheAddressOfWrongPasswords() {
    sendWrongPasswords(APPLICATION);
    CompletableFuture<Boolean> first = checker.check("bob", "hash of own", "own", APPLICATION);
    runHashes();
    assertThat(first).isCompletedWithValue(true);

    for (int index = 0; index < 100; index++) {
      checker.check("user " + index, "hash of right", "wrong", APPLICATION);
    }
    assertThat(queuedHashes).hasSize(8);
    assertThat(checker.check("bob", "hash of own", "own", APPLICATION)).isCompletedWithValue(true);
  }
}
