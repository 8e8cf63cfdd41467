package io.cedarline.search.analysis;

import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;

/**
 * Keeps the {@code classic} tokenizer linear. From each word of a chain such as {@code a-b_c.d}, it
 * scans to the chain's end for the {@code @} of an address. This filter replaces every 128th
 * separator of a chain with a space; a token with that many would exceed the maximum length. One
 * thread owns an instance.
 */
final class WordChainSplitter extends CharFilter {
  private static final int MAX_SEPARATOR_COUNT = 128;

  private int separatorCount;

  WordChainSplitter(Reader input) {
    super(input);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    for (int i = offset; i < offset + count; i++) {
      char character = buffer[i];
      if (character == '.' || character == '-' || character == '_') {
        if (++separatorCount % MAX_SEPARATOR_COUNT == 0) {
          buffer[i] = ' ';
        }
      } else if (endsChain(character)) {
        separatorCount = 0;
      }
    }
    return count;
  }

  /** The tokenizer has an older Unicode version, so only these are certainly not its letters. */
  private static boolean endsChain(char character) {
    return character < 0x80
        ? !Character.isLetterOrDigit(character)
        : Character.UnicodeBlock.CJK_UNIFIED_IDEOGRAPHS.equals(
            Character.UnicodeBlock.of(character));
  }

  @Override
  protected int correct(int offset) {
    return offset;
  }
}
