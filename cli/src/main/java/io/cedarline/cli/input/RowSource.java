package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A file that has been scanned once. One thread owns it. */
public interface RowSource {
  /**
   * Decides how {@link #readRows} converts values, and returns the definitions of the fields to map
   * before the first row, by path.
   *
   * @throws IllegalArgumentException with proposed mappings, if a rule of the index applies to a
   *     field whose type would have to be inferred
   */
  Map<String, ObjectNode> resolveFields(FieldMappings mappings, Consumer<String> warnings);

  /**
   * Returns the types that {@link #resolveFields} would select, which adding its definitions to
   * {@code mappings} does not change. Any thread may call it.
   */
  ColumnTypes findColumnTypes(FieldMappings mappings);

  /** Returns the columns whose conversion differs from that of release 0.4.0. */
  default List<String> listReinterpretedColumns(FieldMappings mappings) {
    return List.of();
  }

  /**
   * Makes {@link #readRows} pass the {@linkplain #listReinterpretedColumns reinterpreted columns}
   * as release 0.4.0 did. It follows {@link #resolveFields}.
   */
  default void useFormerConversion(FieldMappings mappings) {}

  /** Returns whether some row {@linkplain Row.Write#needsId needs an id}. */
  boolean needsIds();

  /** Returns whether some row has its own id, or a key that gives it one. */
  boolean hasOwnIds();

  /** Returns whether some row {@linkplain Row.Write#hasKeyWithoutId has a key without an id}. */
  default boolean hasKeysWithoutIds() {
    return false;
  }

  /** Returns whether some row has both its own key and an id. */
  default boolean hasKeysWithIds() {
    return false;
  }

  /** Passes the target of each row, in the file's order. */
  void readTargets(Consumer<RowTarget> consumer) throws IOException;

  /** Passes as many rows as the scan did, in the file's order. */
  void readRows(BiConsumer<Row, RecordText> consumer) throws IOException;

  /** Returns what must precede some of the records, for the same options to read them. */
  String formatHeader();

  /** Describes the options with which some of the records are read as in the whole file. */
  default String describeSubsetOptions(FieldMappings mappings) {
    return "the same options";
  }
}
