package io.cedarline.cli.input;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the reasons why a file may have another reading than the default one. They refuse only a
 * new load. One that release 0.4.0 began has written rows by the default reading, and must keep it.
 * One thread owns it.
 */
public final class Ambiguities {
  private final BooleanSupplier hasEarlierLoad;
  private @Nullable IllegalArgumentException firstError;

  /** {@code hasEarlierLoad} says whether the index has a load of the file's content. */
  public Ambiguities(BooleanSupplier hasEarlierLoad) {
    this.hasEarlierLoad = hasEarlierLoad;
  }

  /** Throws {@code error} at once, unless the command may continue an earlier load. */
  void reportError(IllegalArgumentException error) {
    if (firstError == null) {
      if (!hasEarlierLoad.getAsBoolean()) {
        throw error;
      }
      firstError = error;
    }
  }

  /** Throws the first reported error, if any. It precedes a new load. */
  public void checkNewLoad() {
    if (firstError != null) {
      throw firstError;
    }
  }

  /** Passes the first reported error, if any, as a warning for a load that continues. */
  public void reportWarning(Consumer<String> warnings) {
    if (firstError != null) {
      warnings.accept(
          "the load keeps the reading with which it began. A new load of this file would stop: "
              + String.valueOf(firstError.getMessage()).replace(Messages.NO_ROW_SUFFIX, ""));
    }
  }
}
