package io.cedarline.cli.input;

/** A record as its file has it, before any conversion. Immutable. */
public interface RecordText {
  /** Returns the record in the file's format, with a final line break. */
  String formatRecord();

  /**
   * Returns text that no type and no order of columns affects. Derived ids contain its hash, so it
   * must not change between releases.
   */
  default String formatContent() {
    return formatRecord();
  }
}
