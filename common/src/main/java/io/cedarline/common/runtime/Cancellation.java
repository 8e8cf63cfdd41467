package io.cedarline.common.runtime;

import io.cedarline.common.error.CedarlineException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets loops of unknown length stop at their request's timeout, or when its client has left.
 * Outside {@link #callCancellable} the checks do nothing, so indexing never stops. The calling
 * thread owns an instance.
 */
public final class Cancellation {
  private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();
  private static final int CHARACTERS_PER_CHECK = 1 << 16;

  private final Supplier<@Nullable CedarlineException> errorFinder;
  private long uncheckedCharacterCount;

  private Cancellation(Supplier<@Nullable CedarlineException> errorFinder) {
    this.errorFinder = errorFinder;
  }

  /**
   * Returns the result of {@code work}, or throws the first error that a check gets from {@code
   * errorFinder}.
   */
  public static <T> T callCancellable(
      Supplier<@Nullable CedarlineException> errorFinder, Supplier<T> work) {
    try {
      return ScopedValue.where(CURRENT, new Cancellation(errorFinder)).call(work::get);
    } catch (AbortedException e) {
      throw e.getError();
    }
  }

  /** Throws {@link AbortedException} if the work of this thread must stop. */
  public static void throwIfCancelled() {
    countWork(CHARACTERS_PER_CHECK);
  }

  /**
   * Like {@link #throwIfCancelled}, for a step that reads {@code characterCount} characters. Short
   * steps share one check.
   */
  public static void countWork(long characterCount) {
    if (!CURRENT.isBound()) {
      return;
    }
    Cancellation current = CURRENT.get();
    current.uncheckedCharacterCount += characterCount;
    if (current.uncheckedCharacterCount >= CHARACTERS_PER_CHECK) {
      current.uncheckedCharacterCount = 0;
      CedarlineException error = current.errorFinder.get();
      if (error != null) {
        throw new AbortedException(error);
      }
    }
  }
}
