package io.cedarline.search.matching;

import io.cedarline.common.codec.BinaryWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

/**
 * Inverts the values of one field of one document, as Lucene's index writer does.
 *
 * <p>Layout: nothing if the document lacks the field. Otherwise the doc values as length-prefixed
 * bytes (a list of longs and a list of byte strings), the norm (one byte), and then each term as
 * length-prefixed bytes with its frequency (varint).
 */
final class FieldEncoder {
  private final SortedMap<BytesRef, Integer> frequencies = new TreeMap<>();
  private final List<Long> numbers = new ArrayList<>();
  private final SortedSet<BytesRef> keywords = new TreeSet<>();
  private boolean isPresent;
  private boolean hasNorms;
  private int fieldLength;

  void addField(IndexableField field) {
    isPresent = true;
    IndexableFieldType type = field.fieldType();
    if (type.docValuesType() == DocValuesType.SORTED_NUMERIC) {
      numbers.add(field.numericValue().longValue());
    } else if (type.docValuesType() == DocValuesType.SORTED_SET) {
      keywords.add(field.binaryValue());
    }
    if (type.indexOptions() == IndexOptions.NONE) {
      return;
    }
    hasNorms = !type.omitNorms();
    boolean hasFrequencies = type.indexOptions() != IndexOptions.DOCS;
    if (type.tokenized()) {
      addTokens(field, hasFrequencies);
    } else {
      addTerm(
          Objects.requireNonNullElseGet(
              field.binaryValue(), () -> new BytesRef(field.stringValue())),
          hasFrequencies);
      fieldLength++;
    }
    // Lucene's length of a field without frequencies is its number of distinct terms.
    fieldLength = hasFrequencies ? fieldLength : frequencies.size();
  }

  private void addTerm(BytesRef term, boolean hasFrequencies) {
    frequencies.merge(term, 1, hasFrequencies ? Integer::sum : Integer::max);
  }

  private void addTokens(IndexableField field, boolean hasFrequencies) {
    try (TokenStream stream = field.tokenStream(null, null)) {
      TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        addTerm(BytesRef.deepCopyOf(term.getBytesRef()), hasFrequencies);
        fieldLength += increment.getPositionIncrement() > 0 ? 1 : 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] encodeValues() {
    if (!isPresent) {
      return new byte[0];
    }
    Collections.sort(numbers);
    BinaryWriter output = new BinaryWriter();
    byte[] docValues =
        output
            .writeList(numbers, (number, item) -> item.writeLong(number))
            .writeList(keywords, FieldEncoder::writeTerm)
            .toByteArray();
    output.clear();
    output.writeBytes(docValues).writeByte(hasNorms ? SmallFloat.intToByte4(fieldLength) : 1);
    frequencies.forEach(
        (term, frequency) -> {
          writeTerm(term, output);
          output.writeVarLong(frequency);
        });
    return output.toByteArray();
  }

  private static void writeTerm(BytesRef term, BinaryWriter output) {
    output.writeVarLong(term.length).writeRawBytes(term.bytes, term.offset, term.length);
  }
}
