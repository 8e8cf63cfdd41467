package io.cedarline.common.sink;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.regex.Pattern;

/** The version and the limits of the append protocol. */
public final class SinkProtocol {
  public static final int VERSION = 1;
  public static final int MAX_REQUEST_BYTES = 32 << 20;
  public static final int MAX_BATCH_COUNT = 1024;

  /** Safe as a file name and as a URL path segment. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private SinkProtocol() {}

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
