package io.cedarline.search.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;

/** Translates Lucene's exceptions into those that {@link SearchIndex} documents. */
final class LuceneCalls {
  private LuceneCalls() {}

  static void run(Object index, IORunnable action) {
    Boolean _ =
        call(
            index,
            () -> {
              action.run();
              return true;
            });
  }

  /** {@code index} names the index in error messages. */
  static <T> T call(Object index, IOSupplier<T> action) {
    try {
      return action.get();
    } catch (IOException | IllegalStateException | UncheckedIOException | InternalError e) {
      if (DamagedIndexException.isIndicatedBy(e)) {
        throw new DamagedIndexException(index, e);
      }
      throw new UncheckedIOException(
          "search index [" + index + "] failed: " + e,
          e instanceof IOException failure ? failure : new IOException(e));
    } catch (RuntimeException e) {
      // Lucene's readers of packed numbers wrap a failed read.
      if (e.getCause() instanceof CorruptIndexException damage) {
        throw new DamagedIndexException(index, damage);
      }
      throw e;
    }
  }
}
