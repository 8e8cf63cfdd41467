package io.cedarline.common.simulation;

import org.slf4j.helpers.MessageFormatter;

/** A named invariant of a simulation does not hold. */
public final class InvariantViolation extends AssertionError {
  public InvariantViolation(Enum<?> invariant, String details) {
    this(invariant, details, null);
  }

  public InvariantViolation(Enum<?> invariant, String details, Throwable cause) {
    super(invariant.name() + ": " + details, cause);
  }

  /** Throws unless {@code condition} holds. Each {@code {}} in {@code template} takes one value. */
  public static void check(
      boolean condition, Enum<?> invariant, String template, Object... values) {
    if (!condition) {
      throw new InvariantViolation(invariant, MessageFormatter.basicArrayFormat(template, values));
    }
  }
}
