package io.cedarline.cli.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines of an NDJSON file that are not blank, with one of lookahead. One thread owns it.
 */
final class NdjsonReader implements Closeable {
  private static final Set<String> ACTIONS = Set.of("index", "create", "update", "delete");

  /** {@code object} is null if the text is not a JSON object, and then {@code problem} says why. */
  record Line(long number, String text, @Nullable ObjectNode object, String problem) {
    /** Returns the bulk action that the line names, or null if it is not an action line. */
    @Nullable String findAction() {
      if (object == null || object.size() != 1) {
        return null;
      }
      String key = object.fieldNames().next();
      return ACTIONS.contains(key) && object.path(key).isObject() ? key : null;
    }
  }

  private final BufferedReader reader;
  private final StringBuilder takenText = new StringBuilder();
  private long lineNumber;
  private @Nullable Line nextLine;

  NdjsonReader(InputOptions options) throws IOException {
    reader = options.openReader();
    lineNumber = options.skippedLineCount;
  }

  /** Returns the line that {@link #takeLine} returns next, or null at the end of the file. */
  @Nullable Line peekLine() throws IOException {
    while (nextLine == null) {
      String text = reader.readLine();
      if (text == null) {
        break;
      }
      lineNumber++;
      nextLine = text.isBlank() ? null : parseLine(text.strip());
    }
    return nextLine;
  }

  @Nullable Line takeLine() throws IOException {
    Line line = peekLine();
    nextLine = null;
    if (line != null) {
      takenText.append(line.text).append('\n');
    }
    return line;
  }

  /** Returns the lines that were taken since the last call. */
  RecordText finishRecord() {
    String text = takenText.toString();
    takenText.setLength(0);
    return () -> text;
  }

  private Line parseLine(String text) {
    String problem = "expected one JSON object on each line";
    try {
      if (Json.MAPPER.readTree(text) instanceof ObjectNode object) {
        return new Line(lineNumber, text, object, "");
      }
    } catch (JsonProcessingException e) {
      problem += ": " + e.getOriginalMessage().lines().findFirst().orElse("");
    } catch (NumberFormatException e) {
      problem += ": " + e.getMessage();
    }
    return new Line(lineNumber, text, null, Messages.quoteValue(text) + " is invalid; " + problem);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
