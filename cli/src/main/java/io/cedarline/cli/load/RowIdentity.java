package io.cedarline.cli.load;

import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import java.util.Iterator;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.IntStream;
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

  /** Ends the hash of a date that has only digits, such as 01022024. */
  private static final String DIGITS_SUFFIX = "_";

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
          hashValues(row),
          documentIds.deriveId(Objects.requireNonNull(write.body())));
    }
  }

  private static String hashValues(CsvRow row) {
    StringJoiner hashes = new StringJoiner(".").add(hashText(row.formatValueOptions()));
    Iterator<String> cells = row.getCells().values().iterator();
    for (String value : row.formatTypedValues()) {
      String suffix = CsvRow.hasOnlyDigits(cells.next()) ? DIGITS_SUFFIX : "";
      hashes.add(value.isEmpty() ? "" : hashText(value) + suffix);
    }
    return hashes.toString();
  }

  private static String hashText(String text) {
    return DigestUtils.sha256Hex(text).substring(0, HASH_LENGTH);
  }

  /**
   * Returns false if the same cells were read as other values, as 01/02/2024 can be. Under the same
   * options, a cell that is text in one of the two has only changed its type. So have digits that
   * are a date in only one, under any options.
   */
  boolean hasCompatibleValues(String otherHashes) {
    String[] own = valueHashes.split("\\.", -1);
    String[] other = otherHashes.split("\\.", -1);
    return own.length == other.length
        && IntStream.range(1, own.length)
            .allMatch(i -> isCompatibleValue(own[i], other[i], own[0].equals(other[0])));
  }

  private static boolean isCompatibleValue(String hash, String otherHash, boolean hasSameOptions) {
    return hash.equals(otherHash)
        || ((hash.isEmpty() || otherHash.isEmpty())
            && (hasSameOptions || (hash + otherHash).endsWith(DIGITS_SUFFIX)));
  }
}
