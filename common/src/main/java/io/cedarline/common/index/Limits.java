package io.cedarline.common.index;

/** The documented limits on client input. */
public final class Limits {
  public static final int MAX_REQUEST_BYTES = 100 << 20;
  public static final int MAX_DOCUMENT_BYTES = 4 << 20;
  public static final int MAX_ID_BYTES = 512;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 255;
  public static final int MAX_BULK_ITEMS = 100_000;
  public static final int MAX_MULTI_GET_ITEMS = 10_000;
  public static final int MAX_JSON_DEPTH = 100;

  /** Names, values and brackets in a document. A tree takes up to 80 bytes for each. */
  public static final int MAX_JSON_TOKENS = 250_000;

  /** Those in a body, such as a search that encloses the largest document. */
  public static final int MAX_BODY_TOKENS = MAX_JSON_TOKENS + 1000;

  /** Characters in a JSON name. Parsers cache thousands of names, so this bounds their heap. */
  public static final int MAX_JSON_NAME_LENGTH = 1024;

  /** The UTF-8 size of the longest name, for parsers of stored documents. */
  public static final int MAX_JSON_NAME_BYTES = 3 * MAX_JSON_NAME_LENGTH;

  private Limits() {}
}
