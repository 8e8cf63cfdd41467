package io.cedarline.storage.document;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * The language of the C library's error texts, which the JVM takes from the environment. RocksDB
 * reports most values of errno only by that text.
 */
final class MessageLocale {
  static final int LC_MESSAGES = 5;

  private MessageLocale() {}

  /** Applies to the whole process. */
  @SuppressWarnings("restricted")
  static void setLocale(String name) {
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setlocale"),
              FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
          .invoke(LC_MESSAGES, arena.allocateFrom(name));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set LC_MESSAGES to [" + name + "]", e);
    }
  }
}
