package io.cedarline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client for any request of the HTTP API. {@code send} moves on to the next node only if
 * no connection was made, so it never doubles a write. Thread-safe.
 */
public final class ApiClient {
  private static final RetryPolicy GET_RETRY_POLICY =
      RetryPolicy.withTimeout(Duration.ofMinutes(2));

  /** If connections have failed for this long, the remaining nodes are probed in parallel. */
  private static final Duration SEQUENTIAL_CONNECT_TIME = Duration.ofSeconds(1);

  private static final Duration FIRST_NODE_TIMEOUT = Duration.ofSeconds(5);

  private final List<URI> urls;
  private final ConnectionSettings settings;
  private final NodeSelector selector;
  private final boolean allowsIdleTimeout;

  /** The timeouts since the last success that arrived within one. */
  private final AtomicInteger timeoutCount = new AtomicInteger();

  public ApiClient(List<URI> urls) {
    this(urls, ConnectionSettings.DEFAULT);
  }

  public ApiClient(List<URI> urls, ConnectionSettings settings) {
    this(urls, settings, NodeSelection.STICKY);
  }

  public ApiClient(List<URI> urls, ConnectionSettings settings, NodeSelection selection) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("the list of node URLs is empty");
    }
    for (URI url : urls) {
      if (url.getUserInfo() != null) {
        throw new IllegalArgumentException(
            "the URL of host [" + url.getHost() + "] must not contain credentials");
      }
      if (url.getHost() == null || !Set.of("http", "https").contains("" + url.getScheme())) {
        throw new IllegalArgumentException("URL [" + url + "] is not of the form http://host:port");
      }
    }
    this.urls = urls.stream().distinct().toList();
    this.settings = settings;
    selector = new NodeSelector(this.urls, selection, System::nanoTime);
    allowsIdleTimeout = false;
  }

  private ApiClient(ApiClient original) {
    urls = original.urls;
    settings = original.settings;
    selector = original.selector;
    allowsIdleTimeout = true;
  }

  /**
   * Returns a client with the same node selection whose timeout restarts with each part of a
   * response body, so that a large response can pass a slow link. It does so only once a second
   * node, if there is one, has timed out too, and until a response is in time.
   */
  public ApiClient withIdleTimeout() {
    return new ApiClient(this);
  }

  /** Encodes user-supplied text, such as an index name or id, for a path or query. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /**
   * Returns a node's {@code timeout} parameter, at which it answers before this client gives up.
   */
  public String formatServerTimeout() {
    return Math.max(1, Math.min(settings.timeout().toMillis() * 2 / 3, 10_000)) + "ms";
  }

  public ApiResponse get(String path) throws IOException {
    return send("GET", path, null);
  }

  /** Repeats a GET through node failures, to follow work that survives them. */
  public ApiResponse getWithRetries(String path) throws IOException {
    return sendWithRetries("GET", path, null, GET_RETRY_POLICY);
  }

  /**
   * Repeats a request, which must be idempotent, until its status is not retryable. After the
   * policy's timeout, it returns the last response or throws the last failure.
   */
  public ApiResponse sendWithRetries(
      String method, String path, @Nullable String json, RetryPolicy policy) throws IOException {
    Retries retries = new Retries(this, policy);
    while (true) {
      try {
        ApiResponse response = send(method, path, json);
        if (!RetryPolicy.isRetryable(response.status())
            || !retries.awaitRetry(response.toString())) {
          return response;
        }
      } catch (NoResponseException e) {
        if (!retries.awaitRetry(String.valueOf(e.getMessage()))) {
          throw e;
        }
      }
    }
  }

  public ApiResponse send(String method, String path, @Nullable String json) throws IOException {
    return send(method, path, json == null ? new byte[0] : json.getBytes(UTF_8), Map.of());
  }

  /**
   * Sends a JSON or NDJSON {@code body}. {@code path} is already encoded and may have a query.
   *
   * @throws NoResponseException if no node accepts a connection, or the one that does fails
   * @throws SSLHandshakeException if a node's certificate is not trusted; nothing was sent
   */
  public ApiResponse send(String method, String path, byte[] body, Map<String, String> headers)
      throws IOException {
    IOException connectFailure = null;
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + TimeUnit.NANOSECONDS.convert(settings.timeout());
    Queue<URI> candidates = new ArrayDeque<>(selector.orderNodes());
    while (!candidates.isEmpty()) {
      URI url = candidates.remove();
      try {
        ApiResponse response =
            exchange(buildRequest(method, url, path, body, headers), deadlineNanos);
        selector.recordResponse(url);
        return response;
      } catch (ConnectException | HttpConnectTimeoutException e) {
        selector.recordFailure(url);
        connectFailure = e;
        if (candidates.size() > 1
            && System.nanoTime() - startNanos > SEQUENTIAL_CONNECT_TIME.toNanos()) {
          URI responsiveUrl = selectFirstResponder(candidates, deadlineNanos - System.nanoTime());
          candidates.removeIf(candidate -> !candidate.equals(responsiveUrl));
        }
      } catch (NoResponseException | SSLHandshakeException e) {
        selector.recordFailure(url);
        throw e;
      }
    }
    throw new NoResponseException("cannot connect to any of " + urls, false, connectFailure);
  }

  /** Sends the next request to another node, because this one may be cut off from the cluster. */
  public void advanceToNextNode() {
    selector.advance();
  }

  /** Leaves the next node for another that responds, if it is frozen or unreachable. */
  public void selectResponsiveNode() throws InterruptedIOException {
    if (urls.size() == 1) {
      return;
    }
    // The order of the URLs is preferred to a race, which a node that only fails tends to win.
    long startNanos = System.nanoTime();
    for (int i = 0;
        i < urls.size() && System.nanoTime() - startNanos < 2 * FIRST_NODE_TIMEOUT.toNanos();
        i++) {
      if (selectFirstResponder(List.of(selector.getNextNode()), FIRST_NODE_TIMEOUT.toNanos())
          != null) {
        return;
      }
      selector.advance();
    }
    selectFirstResponder(urls, TimeUnit.NANOSECONDS.convert(settings.timeout()));
  }

  /** Returns the first candidate that reacts to a probe, and makes it the next node. */
  private @Nullable URI selectFirstResponder(Collection<URI> candidates, long timeoutNanos)
      throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    BlockingQueue<Optional<URI>> results = new LinkedBlockingQueue<>();
    List<Future<?>> probes = new ArrayList<>();
    for (URI url : candidates) {
      HttpRequest request = buildRequest("HEAD", url, "/", new byte[0], Map.of());
      probes.add(
          settings
              .httpClient()
              .sendAsync(request, HttpResponse.BodyHandlers.discarding())
              .handle(
                  (response, failure) ->
                      results.add(
                          failure != null && isConnectFailure(failure.getCause())
                              ? Optional.empty()
                              : Optional.of(url))));
    }
    try {
      for (int i = 0; i < probes.size(); i++) {
        Optional<URI> result =
            results.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (result != null && result.isPresent()) {
          selector.recordResponse(result.get());
          selector.setNextNode(result.get());
          return result.get();
        }
      }
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the probe of " + candidates + " was interrupted");
    } finally {
      probes.forEach(probe -> probe.cancel(true));
    }
  }

  NodeSelector getSelector() {
    return selector;
  }

  private HttpRequest buildRequest(
      String method, URI url, String path, byte[] body, Map<String, String> headers) {
    URI target = URI.create(url.toString().replaceFirst("/$", "") + path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(target)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    Credentials credentials = settings.credentials();
    if (credentials != null) {
      request.header("Authorization", credentials.getHeaderValue());
    }
    headers.forEach(request::setHeader);
    return request.build();
  }

  /** {@link HttpRequest#timeout} ends with the headers, so it misses a node that stalls later. */
  private ApiResponse exchange(HttpRequest request, long deadlineNanos) throws IOException {
    String description = request.method() + " " + request.uri();
    boolean restartsTimeoutOnData = allowsIdleTimeout && timeoutCount.get() >= urls.size();
    AtomicLong currentDeadlineNanos = new AtomicLong(deadlineNanos);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    Consumer<byte[]> bodyListener =
        bytes -> {
          body.writeBytes(bytes);
          if (restartsTimeoutOnData) {
            currentDeadlineNanos.set(
                System.nanoTime() + TimeUnit.NANOSECONDS.convert(settings.timeout()));
          }
        };
    Future<HttpResponse<Void>> exchange =
        settings
            .httpClient()
            .sendAsync(
                request,
                HttpResponse.BodyHandlers.ofByteArrayConsumer(
                    part -> part.ifPresent(bodyListener)));
    long timeoutMillis = settings.timeout().toMillis();
    try {
      int status = awaitResult(exchange, currentDeadlineNanos).statusCode();
      if (status == 200 && deadlineNanos - System.nanoTime() > 0) {
        timeoutCount.set(0);
      }
      return new ApiResponse(description, status, body.toByteArray());
    } catch (ExecutionException e) {
      throw classifyFailure(description, Objects.requireNonNull(e.getCause()));
    } catch (TimeoutException e) {
      timeoutCount.incrementAndGet();
      exchange.cancel(true);
      throw new NoResponseException(
          description + " got no response within " + timeoutMillis + " ms", true, e);
    } catch (InterruptedException e) {
      exchange.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(description + " was interrupted");
    }
  }

  /** Another thread may postpone {@code deadlineNanos} meanwhile. */
  private static <T> T awaitResult(Future<T> future, AtomicLong deadlineNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    while (true) {
      try {
        return future.get(deadlineNanos.get() - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (deadlineNanos.get() - System.nanoTime() <= 0) {
          throw e;
        }
      }
    }
  }

  private static boolean isConnectFailure(@Nullable Throwable failure) {
    return failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException;
  }

  private static IOException classifyFailure(String description, Throwable failure) {
    if (isConnectFailure(failure)) {
      return (IOException) failure;
    }
    if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance)) {
      IOException untrusted =
          new SSLHandshakeException(
              description + " failed to verify the certificate: " + failure.getMessage());
      untrusted.initCause(failure);
      return untrusted;
    }
    return new NoResponseException(
        description + " got no response: " + failure.getMessage(), true, failure);
  }
}
