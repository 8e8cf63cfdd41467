package io.cedarline.feed.push;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.AppendResponseJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/** Speaks the append protocol over HTTP. It uses no proxy and follows no redirects. Thread-safe. */
public final class HttpSinkClient implements SinkClient, AutoCloseable {
  private static final ErrorType SINK_FAILED = new ErrorType(502, "sink_exception");
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int MAX_REASON_LENGTH = 300;

  private final Duration timeout;
  private final HttpClient client;

  /** {@code tls} decides which https sinks are trusted. Host names are verified with any. */
  public HttpSinkClient(SSLContext tls) {
    this(tls, DEFAULT_TIMEOUT);
  }

  /** {@code timeout} covers a whole exchange, including the response body. */
  public HttpSinkClient(SSLContext tls, Duration timeout) {
    this.timeout = timeout;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(tls)
            .build();
  }

  @Override
  public CompletableFuture<List<BatchResult>> append(SinkConfig sink, AppendRequest request) {
    HttpRequest.Builder httpRequest =
        HttpRequest.newBuilder(sink.toAppendUri())
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofByteArray(AppendRequestJson.encode(request)));
    if (sink.authorization() != null) {
      httpRequest.header("Authorization", sink.authorization());
    }
    CompletableFuture<HttpResponse<byte[]>> exchange =
        client.sendAsync(
            httpRequest.build(),
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
    return exchange
        .copy()
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (response, failure) -> {
              if (failure == null) {
                return parseResponse(sink, request, response);
              }
              exchange.cancel(true);
              throw createError(sink, describeFailure(Futures.unwrap(failure)));
            });
  }

  private String describeFailure(Throwable cause) {
    return switch (cause) {
      case TimeoutException _ -> "no response within " + timeout.toMillis() + " ms";
      case ConnectException _ -> "cannot connect; the sink is down, or its host or port is wrong";
      default -> cause.toString();
    };
  }

  private static List<BatchResult> parseResponse(
      SinkConfig sink, AppendRequest request, HttpResponse<byte[]> response) {
    if (response.statusCode() == 401 || response.statusCode() == 403) {
      // The sink's own reason could quote the credentials.
      throw createError(
          sink,
          "status "
              + response.statusCode()
              + ": the credentials are missing, wrong or insufficient");
    }
    if (response.statusCode() != 200) {
      throw createError(sink, "status " + response.statusCode() + findReason(response.body()));
    }
    try {
      return AppendResponseJson.parse(response.body(), request);
    } catch (CedarlineException e) {
      throw createError(sink, e.getReason());
    }
  }

  /** Only the protocol's error field is reported, never another service's page. */
  private static String findReason(byte[] body) {
    try {
      String reason = Json.MAPPER.readTree(body).path("error").path("reason").asText();
      return reason.isEmpty() ? "" : ": " + reason;
    } catch (IOException | NumberFormatException _) {
      return "";
    }
  }

  private static CedarlineException createError(SinkConfig sink, String detail) {
    String authorization = sink.authorization();
    String redacted =
        authorization == null
            ? detail
            : detail.replace(authorization.substring(authorization.indexOf(' ') + 1), "[redacted]");
    String excerpt = redacted.substring(0, Math.min(redacted.length(), MAX_REASON_LENGTH));
    return new CedarlineException(
        SINK_FAILED,
        "append to [%s] failed: %s"
            .formatted(sink.toAppendUri(), excerpt.replaceAll("\\p{Cc}", " ")));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
