package io.cedarline.common.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final int MEBIBYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool("search memory", 16 * MEBIBYTE);

  private static void assertRefused(MemoryAccount account, long byteCount, ErrorType type) {
    assertThatThrownBy(() -> account.reserve(byteCount))
        .isInstanceOfSatisfying(
            CedarlineException.class, error -> assertThat(error.getType()).isEqualTo(type))
        .hasMessageContainingAll("merging", "search memory");
  }

  @Test
  void distinguishesBusyFromTooLargeAndKeepsRoomForSmallAccounts() {
    try (MemoryAccount first = pool.openAccount("merging", 0);
        MemoryAccount second = pool.openAccount("merging", 0)) {
      first.reserve(14 * MEBIBYTE);
      assertRefused(first, 1, ErrorType.CONTENT_TOO_LONG);
      assertRefused(second, 2 * MEBIBYTE, ErrorType.CIRCUIT_BREAKING);
      second.reserve(MEBIBYTE);
      assertThat(pool.getUsedBytes()).isEqualTo(15 * MEBIBYTE);
    }
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void requestWhoseOwnAccountsFillThePoolIsTooLarge() {
    try (MemoryAccount first = pool.forRequest(1L).openAccount("merging", 0);
        MemoryAccount second = pool.forRequest(1L).openAccount("merging", 0);
        MemoryAccount other = pool.forRequest(2L).openAccount("merging", 0)) {
      first.reserve(10 * MEBIBYTE);
      assertRefused(second, 5 * MEBIBYTE, ErrorType.CONTENT_TOO_LONG);
      assertRefused(other, 5 * MEBIBYTE, ErrorType.CIRCUIT_BREAKING);

      first.release(10 * MEBIBYTE);
      other.reserve(10 * MEBIBYTE);
      assertRefused(second, 5 * MEBIBYTE, ErrorType.CIRCUIT_BREAKING);
    }
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void poolsOnlyBytesBeyondTheAllowance() {
    MemoryAccount account = pool.openAccount("merging", MEBIBYTE);
    account.reserve(MEBIBYTE);
    long usedBytes =
        account.callAndRelease(
            () -> {
              account.reserve(MEBIBYTE);
              return pool.getUsedBytes();
            });
    assertThat(usedBytes).isEqualTo(MEBIBYTE);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void closedAccountNeitherReservesNorReleases() {
    MemoryAccount account = pool.openAccount("merging", 0);
    account.reserve(MEBIBYTE);
    account.close();
    account.release(MEBIBYTE);
    account.close();
    assertThatThrownBy(() -> account.reserve(1)).hasMessageContaining("has already ended");
    assertThat(pool.getUsedBytes()).isZero();
  }
}
