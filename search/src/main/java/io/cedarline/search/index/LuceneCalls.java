package io.cedarline.search.index;

import io.cedarline.common.codec.CorruptDataException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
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
    } catch (IOException | IllegalStateException | UncheckedIOException e) {
      // After a failed merge, the writer throws IllegalStateException with the failure as its
      // cause.
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (isCorruption(cause)) {
          throw new CorruptDataException("search index [" + index + "] is damaged: " + cause, e);
        }
      }
      throw new UncheckedIOException(
          "search index [" + index + "] failed: " + e,
          e instanceof IOException failure ? failure : new IOException(e));
    }
  }

  private static boolean isCorruption(Throwable failure) {
    return failure instanceof CorruptIndexException
        || failure instanceof IndexFormatTooOldException
        || failure instanceof IndexFormatTooNewException
        || failure instanceof EOFException
        || failure instanceof NoSuchFileException
        || failure instanceof FileNotFoundException;
  }
}
