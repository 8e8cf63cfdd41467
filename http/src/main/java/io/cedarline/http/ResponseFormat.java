package io.cedarline.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.runtime.MemoryReservation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;

/** How the client wants the response body: filtered, indented or compressed. */
record ResponseFormat(
    boolean pretty, List<String> filterPath, boolean acceptsGzip, boolean errorTrace) {
  static final List<String> PARAMETERS = List.of("pretty", "filter_path", "error_trace", "human");
  static final ResponseFormat PLAIN = new ResponseFormat(false, List.of(), false, false);

  private static final Duration FILTER_TIMEOUT = Duration.ofSeconds(30);

  /** A client that has closed only its sending side still reads the response. */
  private static final Duration CLOSED_FILTER_TIMEOUT = Duration.ofSeconds(1);

  private static final int MIN_GZIP_BYTES = 1024;
  private static final Pattern GZIP_CODING =
      Pattern.compile("\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))", Pattern.CASE_INSENSITIVE);

  /** A response nests documents deeper than the limit that applies to input. */
  private static final JsonFactory PARSERS = Json.createFactoryBuilder().build();

  static ResponseFormat parse(QueryParameters parameters, HttpHeaders headers) {
    // No value has a second, human-readable form.
    parameters.getBoolean("human", false);
    String codings = headers.get(HttpHeaderNames.ACCEPT_ENCODING);
    return new ResponseFormat(
        parameters.getBoolean("pretty", false),
        parameters.getList("filter_path"),
        codings != null && GZIP_CODING.matcher(codings).find(),
        parameters.getBoolean("error_trace", false));
  }

  /** Only an unexpected failure has stack frames; others list their chain of causes. */
  RestResponse createErrorResponse(Throwable failure) {
    CedarlineException error = ErrorResponses.toClientError(failure);
    ObjectNode body = ErrorResponses.renderBody(error);
    if (errorTrace) {
      StringWriter trace = new StringWriter();
      error.printStackTrace(new PrintWriter(trace));
      body.withObjectProperty("error").put("stack_trace", trace.toString());
    }
    return RestResponse.ofJson(error.getType().status(), body);
  }

  /** Formats the refusal of a request whose body was not read, which is short. */
  RestResponse createRefusal(CedarlineException error) {
    return apply(createErrorResponse(error), _ -> {});
  }

  /**
   * Like {@link #apply}, but fails with a 500 if matching {@code filter_path} takes too long. The
   * request may have been a write without a key.
   */
  CompletableFuture<RestResponse> applyCancellable(
      RestResponse response,
      MemoryReservation memory,
      FilterExecutor executor,
      BooleanSupplier isInputClosed) {
    return executor.runFilter(
        elapsed -> {
          Duration timeout = isInputClosed.getAsBoolean() ? CLOSED_FILTER_TIMEOUT : FILTER_TIMEOUT;
          return elapsed.compareTo(timeout) < 0
              ? null
              : new CedarlineException(
                  ErrorType.NON_RETRYABLE_OUTCOME_UNKNOWN,
                  "the request was executed, but [filter_path] took over %d s; use fewer patterns"
                      .formatted(timeout.toSeconds()));
        },
        () -> apply(response, memory));
  }

  /** {@code memory} accounts for indentation. */
  RestResponse apply(RestResponse response, MemoryReservation memory) {
    try {
      return compress(reformat(response, memory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RestResponse reformat(RestResponse response, MemoryReservation memory)
      throws IOException {
    if ((!pretty && filterPath.isEmpty())
        || !response.contentType().equals(RestResponse.JSON_TYPE)) {
      return response;
    }
    byte[] body = response.body();
    List<String> expressions =
        response.status() >= 400 && hasErrorField(body) ? List.of() : filterPath;
    JsonMemory.Content content =
        output -> {
          try (JsonParser input = PARSERS.createParser(body)) {
            FilterPath.copyFiltered(expressions, input, output);
          }
        };
    if (pretty) {
      try {
        return response.withBody(
            JsonMemory.generateText(memory, body.length, addIndentation(content)));
      } catch (CedarlineException _) {
        // A refusal would deny that the request was applied, so the response loses its indentation.
      }
    }
    return response.withBody(JsonMemory.generateText(_ -> {}, 0, content));
  }

  private static JsonMemory.Content addIndentation(JsonMemory.Content content) {
    return output -> {
      output.setPrettyPrinter(new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter()));
      content.write(output);
      output.writeRaw('\n');
    };
  }

  private static boolean hasErrorField(byte[] body) throws IOException {
    try (JsonParser input = PARSERS.createParser(body)) {
      input.nextToken();
      for (String name = input.nextFieldName(); name != null; name = input.nextFieldName()) {
        if (name.equals("error")) {
          return true;
        }
        input.nextToken();
        input.skipChildren();
      }
      return false;
    }
  }

  private RestResponse compress(RestResponse response) throws IOException {
    if (!acceptsGzip || response.body().length < MIN_GZIP_BYTES) {
      return response;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(response.body().length / 4);
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(response.body());
    }
    return response.withBody(output.toByteArray()).withHeader("content-encoding", "gzip");
  }
}
