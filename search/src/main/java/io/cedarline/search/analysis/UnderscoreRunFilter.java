package io.cedarline.search.analysis;

import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/**
 * Replaces with spaces the underscores of a long run that can be in no token of the {@code
 * standard} tokenizer, which would scan {@code maxTokenLength} characters from each. The tokens do
 * not change, because each has another character within that distance. One thread owns an instance.
 */
final class UnderscoreRunFilter extends CharFilter {
  private static final int END = -1;

  private final int maxTokenLength;
  private final char[] inputBuffer = new char[128];
  private int inputIndex;
  private int inputLength;
  private int previousCharacter = END;

  // The current run, of which the indexes from blankStart to blankEnd (exclusive) are replaced.
  private long runIndex;
  private long runLength;
  private long blankStart;
  private long blankEnd;

  UnderscoreRunFilter(Reader input, int maxTokenLength) {
    super(input);
    this.maxTokenLength = maxTokenLength;
  }

  /** {@code analyzer} must use the {@code standard} tokenizer with its default maximum length. */
  static Analyzer wrapAnalyzer(Analyzer analyzer) {
    return new AnalyzerWrapper(Analyzer.GLOBAL_REUSE_STRATEGY) {
      @Override
      protected Analyzer getWrappedAnalyzer(String fieldName) {
        return analyzer;
      }

      @Override
      protected Reader wrapReader(String fieldName, Reader reader) {
        return new UnderscoreRunFilter(reader, StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
      }
    };
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    for (int count = 0; count < length; count++) {
      int character = readCharacter();
      if (character == END) {
        return count == 0 ? END : count;
      }
      buffer[offset + count] = (char) character;
    }
    return length;
  }

  private int readCharacter() throws IOException {
    if (runIndex == runLength) {
      int character = peekInput();
      if (character != '_') {
        inputIndex++;
        previousCharacter = character;
        return character;
      }
      readRun();
    }
    long index = runIndex++;
    return index >= blankStart && index < blankEnd ? ' ' : '_';
  }

  private void readRun() throws IOException {
    runIndex = 0;
    for (runLength = 0; peekInput() == '_'; runLength++) {
      inputIndex++;
    }
    blankStart = mayJoinUnderscore(previousCharacter) ? maxTokenLength : 0;
    blankEnd = runLength - (mayJoinUnderscore(peekInput()) ? maxTokenLength : 0);
  }

  /** An apostrophe does after a Hebrew letter. */
  private static boolean mayJoinUnderscore(int character) {
    return character > 0x7f || character == '\'' || Character.isLetterOrDigit(character);
  }

  private int peekInput() throws IOException {
    while (inputLength != END && inputIndex == inputLength) {
      inputIndex = 0;
      inputLength = input.read(inputBuffer);
    }
    return inputLength == END ? END : inputBuffer[inputIndex];
  }

  @Override
  protected int correct(int offset) {
    return offset;
  }
}
