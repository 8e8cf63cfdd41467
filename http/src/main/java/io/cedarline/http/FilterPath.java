package io.cedarline.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@code filter_path} parameter: dotted paths in which {@code *} matches within a name,
 * {@code **} matches any number of levels, and a leading {@code -} excludes. It streams, because a
 * tree can be 25 times the size of its text. One thread owns an instance.
 */
final class FilterPath {
  /** A container that has been entered. {@code fieldName} is null in an array and at the root. */
  private record Container(@Nullable String fieldName, boolean isArray) {}

  private final JsonParser input;
  private final JsonGenerator output;

  /** The innermost containers, which are written only once a value inside them is. */
  private final List<Container> pendingContainers = new ArrayList<>();

  private FilterPath(JsonParser input, JsonGenerator output) {
    this.input = input;
    this.output = output;
  }

  /** Copies the selected part of the value of {@code input}; without expressions, all of it. */
  static void copyFiltered(List<String> expressions, JsonParser input, JsonGenerator output)
      throws IOException {
    List<String> includes = new ArrayList<>();
    List<String> excludes = new ArrayList<>();
    for (String expression : expressions) {
      if (expression.startsWith("-")) {
        excludes.add(expression.substring(1));
      } else {
        includes.add(expression);
      }
    }
    input.nextToken();
    new FilterPath(input, output)
        .copyValue(
            null,
            includes.isEmpty() ? PathPatterns.WHOLE_VALUE : PathPatterns.compile(includes),
            PathPatterns.compile(excludes));
    if (output.getOutputContext().getEntryCount() == 0) {
      output.writeStartObject();
      output.writeEndObject();
    }
  }

  /** Copies the current value. The paths are relative to it. */
  private void copyValue(@Nullable String fieldName, PathPatterns includes, PathPatterns excludes)
      throws IOException {
    JsonToken token = input.currentToken();
    if (includes.isEmpty() || excludes.selectsWholeValue()) {
      input.skipChildren();
    } else if (token.isStructStart()) {
      copyContainer(new Container(fieldName, token == JsonToken.START_ARRAY), includes, excludes);
    } else if (includes.selectsWholeValue()) {
      writePendingContainers();
      writeFieldName(fieldName);
      if (token.isNumeric()) {
        output.writeNumber(input.getText());
      } else {
        output.copyCurrentEvent(input);
      }
    }
  }

  private void copyContainer(Container container, PathPatterns includes, PathPatterns excludes)
      throws IOException {
    pendingContainers.add(container);
    if (includes.selectsWholeValue()) {
      writePendingContainers();
    }
    while (!input.nextValue().isStructEnd()) {
      if (container.isArray()) {
        copyValue(null, includes, excludes);
      } else {
        String name = input.currentName();
        copyValue(name, includes.enterField(name), excludes.enterField(name));
      }
    }
    if (!pendingContainers.isEmpty()) {
      pendingContainers.removeLast();
    } else {
      output.copyCurrentEvent(input);
    }
  }

  private void writePendingContainers() throws IOException {
    for (Container container : pendingContainers) {
      writeFieldName(container.fieldName());
      if (container.isArray()) {
        output.writeStartArray();
      } else {
        output.writeStartObject();
      }
    }
    pendingContainers.clear();
  }

  private void writeFieldName(@Nullable String fieldName) throws IOException {
    if (fieldName != null) {
      output.writeFieldName(fieldName);
    }
  }
}
