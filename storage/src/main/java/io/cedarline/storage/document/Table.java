package io.cedarline.storage.document;

/** The tables of the {@link DocumentStore}. */
public enum Table {
  DOCUMENTS(1),
  OUTCOMES(2),
  GENERATED_OUTCOMES(3);

  private final byte keyPrefix;

  Table(int keyPrefix) {
    this.keyPrefix = (byte) keyPrefix;
  }

  byte getKeyPrefix() {
    return keyPrefix;
  }
}
