package io.cedarline.common.sink;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.TimeValues;
import java.time.Duration;
import java.util.regex.Pattern;

/** The version and the limits of the append protocol. */
public final class SinkProtocol {
  public static final int VERSION = 1;
  public static final int MAX_REQUEST_BYTES = 32 << 20;
  public static final int MAX_BATCH_COUNT = 1024;

  /** For one request. Each event takes heap beyond its bytes. */
  public static final int MAX_EVENT_COUNT = 100_000;

  /** Safe as a file name and as a URL path segment. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private static final Duration MAX_WAIT = Duration.ofMinutes(5);

  private SinkProtocol() {}

  /** Parses the {@code wait} parameter of a long-poll read of a topic or a feed. */
  public static Duration parseWait(String text) {
    Duration wait = TimeValues.parse("wait", text);
    if (wait.compareTo(MAX_WAIT) > 0) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "[wait] is [%s], but the limit is %dm".formatted(text, MAX_WAIT.toMinutes()));
    }
    return wait;
  }

  /** Refuses an invalid topic or consumer name with a 400 that calls it {@code subject}. */
  public static void validateName(String subject, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          ("invalid %s name [%s]: expected 1 to 128 ASCII letters, digits, '.', '_' or '-',"
                  + " starting with a letter or digit")
              .formatted(subject, name));
    }
  }
}
