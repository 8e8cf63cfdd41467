package io.cedarline.feed.push;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.common.sink.AppendResponseJson;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.feed.SinkCipher;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Speaks the append protocol over HTTP. It uses no proxy and follows no redirects. Thread-safe. */
public final class HttpSinkClient implements SinkClient, AutoCloseable {
  private static final ErrorType SINK_FAILED = new ErrorType(502, "sink_exception");
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_REASON_LENGTH = 300;
  private static final Pattern SINK_TEXT_PREFIX =
      Pattern.compile("append to \\S+ failed: (status (?!401|403)\\d+|invalid response): ");

  private final SinkCipher cipher;
  private final Duration timeout;
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("sink-client", true), NioIoHandler.newFactory());
  private final SinkConnections connections;

  /** {@code tls} decides which https sinks are trusted. Host names are verified with any. */
  public HttpSinkClient(SSLContext tls, SinkCipher cipher) {
    this(tls, cipher, DEFAULT_TIMEOUT);
  }

  /** {@code timeout} covers a whole exchange, including the response body. */
  public HttpSinkClient(SSLContext tls, SinkCipher cipher, Duration timeout) {
    this.cipher = cipher;
    this.timeout = timeout;
    connections = new SinkConnections(threads.next(), tls);
  }

  @Override
  public CompletableFuture<List<BatchResult>> append(
      SinkConfig sink, AppendRequest request, int timeoutFactor) {
    try {
      return sendRequest(
          cipher.decryptCredentials(sink), request, timeout.multipliedBy(timeoutFactor));
    } catch (CedarlineException e) {
      return CompletableFuture.failedFuture(createError(sink, e.getReason()));
    }
  }

  private CompletableFuture<List<BatchResult>> sendRequest(
      SinkConfig sink, AppendRequest request, Duration requestTimeout) {
    URI uri = URI.create(sink.toAppendUri().toASCIIString());
    byte[] body = AppendRequestJson.encode(request);
    FullHttpRequest httpRequest =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, uri.getRawPath(), Unpooled.wrappedBuffer(body));
    httpRequest
        .headers()
        .set(HttpHeaderNames.HOST, uri.getRawAuthority())
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    if (sink.authorization() != null) {
      httpRequest.headers().set(HttpHeaderNames.AUTHORIZATION, sink.authorization());
    }
    return connections
        .sendRequest(uri, httpRequest, requestTimeout)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                Throwable cause = Futures.unwrap(failure);
                CedarlineException error =
                    createError(sink, describeFailure(cause, requestTimeout));
                throw cause instanceof TimeoutException
                    ? new CedarlineException(SINK_FAILED, error.getReason(), cause)
                    : error;
              }
              return parseResponse(sink, request, response);
            });
  }

  private static String describeFailure(Throwable cause, Duration timeout) {
    return switch (cause) {
      case TimeoutException _ -> "no response within " + timeout.toMillis() + " ms";
      case ConnectException _ -> "cannot connect; the sink is down, or its host or port is wrong";
      case TooLongFrameException _ ->
          "the response exceeds capacity: " + SinkConnections.MAX_RESPONSE_BYTES + " bytes";
      case DecoderException _ when cause.getCause() instanceof SSLException tlsError ->
          tlsError.toString();
      case IOException _ -> cause.toString();
      // A decoder's error can quote the bytes that it refused.
      default -> "invalid response: " + cause;
    };
  }

  private static List<BatchResult> parseResponse(
      SinkConfig sink, AppendRequest request, SinkConnections.Response response) {
    if (response.status() == 401 || response.status() == 403) {
      // The sink's own reason could quote the credentials.
      throw createError(
          sink,
          "status " + response.status() + ": the credentials are missing, wrong or insufficient");
    }
    if (response.status() != 200) {
      throw createError(sink, "status " + response.status() + findReason(response.body()));
    }
    try {
      return AppendResponseJson.parse(response.body(), request);
    } catch (CedarlineException e) {
      throw createError(sink, "invalid response: " + e.getReason());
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

  /** Returns a consumer's {@code error} without the part that comes from its sink's response. */
  public static String redactSinkText(String error) {
    Matcher prefix = SINK_TEXT_PREFIX.matcher(error);
    return prefix.lookingAt() ? prefix.group() + "[requires role read]" : error;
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
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
