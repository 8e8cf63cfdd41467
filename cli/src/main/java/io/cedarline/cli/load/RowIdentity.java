package io.cedarline.cli.load;

import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What identifies a CSV row without an id.
 *
 * @param textId follows from its cells as they are written
 * @param valueHashes of the reading options and of each cell's typed value, separated by periods
 * @param derivedId follows from its document
 */
record RowIdentity(String textId, String valueHashes, String derivedId) {
  private static final int HASH_LENGTH = 8;

  /** Counts identical rows, so it serves one pass over a file. One thread owns it. */
  static final class Factory {
    private final DerivedIds textIds;
    private final DerivedIds documentIds;

    Factory(String idPath) {
      textIds = new DerivedIds(idPath);
      documentIds = new DerivedIds(idPath);
    }

    RowIdentity identifyRow(Row.Write write) {
      CsvRow row = Objects.requireNonNull(write.csvRow());
      return new RowIdentity(
          textIds.deriveId(row.formatCells()),
          Stream.concat(Stream.of(row.formatValueOptions()), row.formatTypedValues().stream())
              .map(
                  text ->
                      text.isEmpty() ? "" : DigestUtils.sha256Hex(text).substring(0, HASH_LENGTH))
              .collect(Collectors.joining(".")),
          documentIds.deriveId(Objects.requireNonNull(write.body())));
    }
  }

  /**
   * Returns false if the same cells were read as other values, as 01/02/2024 can be. Under the same
   * options, a cell that is text in one of the two has only changed its type.
   */
  boolean hasCompatibleValues(String otherHashes) {
    if (valueHashes.substring(HASH_LENGTH).equals(otherHashes.substring(HASH_LENGTH))) {
      return true;
    }
    String[] own = valueHashes.split("\\.", -1);
    String[] other = otherHashes.split("\\.", -1);
    return own.length == other.length
        && own[0].equals(other[0])
        && IntStream.range(1, own.length)
            .allMatch(i -> own[i].isEmpty() || other[i].isEmpty() || own[i].equals(other[i]));
  }
}
