package io.cedarline.search.sort;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.math.BigDecimal;
import org.apache.lucene.util.BytesRef;

/**
 * Compares and encodes the sort values of hits: a long, float, double or string, or null for a
 * missing string. The encoding is a tag byte and the value.
 */
public final class SortValues {
  private static final int NULL_TAG = 0;
  private static final int LONG_TAG = 1;
  private static final int FLOAT_TAG = 2;
  private static final int DOUBLE_TAG = 3;
  private static final int STRING_TAG = 4;

  private SortValues() {}

  /** Compares two values of {@code clause} in ascending order, as the nodes' sorts do. */
  public static int compare(SortClause clause, JsonNode first, JsonNode second) {
    if (first.isNumber() != second.isNumber()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "cannot sort by a field that is numeric in one index and a keyword in another");
    }

    if (first.isNumber()) {
      return compareNumbers(first, second);
    }
    if (first.isNull() || second.isNull()) {
      int order = Boolean.compare(first.isNull(), second.isNull());
      return clause instanceof SortClause.Field field && field.isMissingGreatest() ? order : -order;
    }
    return compareUtf8(first.textValue(), second.textValue());
  }

  /**
   * Numbers of different types compare as the decimals that a response shows, because {@code
   * search_after} has no types: the float 2.49 equals the double 2.49.
   */
  static int compareNumbers(JsonNode first, JsonNode second) {
    if (first.isLong() && second.isLong()) {
      return Long.compare(first.longValue(), second.longValue());
    }
    if ((first.isFloat() && second.isFloat())
        || (first.isDouble() && second.isDouble())
        || !Double.isFinite(first.doubleValue())
        || !Double.isFinite(second.doubleValue())) {
      return Double.compare(first.doubleValue(), second.doubleValue());
    }
    return new BigDecimal(first.asText()).compareTo(new BigDecimal(second.asText()));
  }

  public static int compareUtf8(String first, String second) {
    return first.equals(second) ? 0 : new BytesRef(first).compareTo(new BytesRef(second));
  }

  public static void write(JsonNode value, BinaryWriter output) {
    if (value.isIntegralNumber()) {
      output.writeByte(LONG_TAG).writeLong(value.longValue());
    } else if (value.isFloat()) {
      output.writeByte(FLOAT_TAG).writeInt(Float.floatToIntBits(value.floatValue()));
    } else if (value.isNumber()) {
      output.writeByte(DOUBLE_TAG).writeDouble(value.doubleValue());
    } else if (value.isNull()) {
      output.writeByte(NULL_TAG);
    } else {
      output.writeByte(STRING_TAG).writeString(value.textValue());
    }
  }

  public static JsonNode read(BinaryReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case NULL_TAG -> NullNode.getInstance();
      case LONG_TAG -> LongNode.valueOf(input.readLong());
      case FLOAT_TAG -> FloatNode.valueOf(Float.intBitsToFloat(input.readInt()));
      case DOUBLE_TAG -> DoubleNode.valueOf(input.readDouble());
      case STRING_TAG -> TextNode.valueOf(input.readString());
      default -> throw new CorruptDataException("unknown sort value tag " + tag);
    };
  }
}
