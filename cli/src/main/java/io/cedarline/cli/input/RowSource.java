package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A file that has been scanned once. One thread owns it. */
public interface RowSource {
  /**
   * Decides how values are read, and returns the types of the fields that should be mapped before
   * the load. The last call applies to {@link #readRows}.
   *
   * @param fixedTypes take precedence over the mappings
   */
  Map<String, String> resolveFields(
      FieldMappings mappings, ColumnTypes fixedTypes, Consumer<String> warnings);

  /**
   * Returns the definitions of further new fields, whose fractions dynamic mapping could truncate.
   * It follows {@link #resolveFields}.
   */
  Map<String, JsonNode> defineDecimalFields(FieldMappings mappings);

  /** Returns the types that {@link #resolveFields} has decided. */
  ColumnTypes getColumnTypes();

  /** Returns whether some row {@linkplain Row.Write#needsId needs an id}. */
  boolean needsIds();

  /** Passes as many rows as the scan did, in the file's order. */
  void readRows(BiConsumer<Row, RecordText> consumer) throws IOException;

  /** Returns what must precede some of the records, for the same options to read them. */
  String formatHeader();
}
