package io.cedarline.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client for the HTTP API. It moves on to the next URL when a node fails, and repeats a
 * request only if no connection was made, so it never doubles a write. Thread-safe.
 */
public final class ApiClient {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_GET_ATTEMPT_COUNT = 60;
  private static final Duration GET_RETRY_DELAY = Duration.ofSeconds(1);
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  private final List<URI> urls;
  private final Duration timeout;
  private volatile int preferredIndex;

  public ApiClient(List<URI> urls) {
    this(urls, DEFAULT_TIMEOUT);
  }

  public ApiClient(List<URI> urls, Duration timeout) {
    for (URI url : urls) {
      if (url.getHost() == null || !Set.of("http", "https").contains("" + url.getScheme())) {
        throw new IllegalArgumentException("URL [" + url + "] is not of the form http://host:port");
      }
    }
    this.urls = List.copyOf(urls);
    this.timeout = timeout;
  }

  /** Encodes user-supplied text, such as an index name or id, for a path or query. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public ApiResponse get(String path) throws IOException {
    return send("GET", path, null);
  }

  /** Repeats a GET through node failures and 5xx responses, to follow work that survives them. */
  public ApiResponse getWithRetries(String path) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      boolean lastAttempt = attempt == MAX_GET_ATTEMPT_COUNT;
      try {
        ApiResponse response = get(path);
        if (response.status() < 500 || lastAttempt) {
          return response;
        }
      } catch (IOException e) {
        if (lastAttempt) {
          throw e;
        }
      }
      Thread.sleep(GET_RETRY_DELAY);
    }
  }

  public ApiResponse send(String method, String path, @Nullable String json) throws IOException {
    return send(method, path, json == null ? new byte[0] : json.getBytes(UTF_8), Map.of());
  }

  /** Sends a JSON or NDJSON {@code body}. {@code path} is already encoded and may have a query. */
  public ApiResponse send(String method, String path, byte[] body, Map<String, String> headers)
      throws IOException {
    int firstIndex = preferredIndex;
    for (int attempt = 0; attempt < urls.size(); attempt++) {
      int index = (firstIndex + attempt) % urls.size();
      URI target = URI.create(urls.get(index).toString().replaceFirst("/$", "") + path);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(target)
              .timeout(timeout)
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
      headers.forEach(request::setHeader);
      String description = method + " " + target;
      try {
        HttpResponse<byte[]> response =
            HTTP_CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        return new ApiResponse(description, response.statusCode(), response.body());
      } catch (ConnectException | HttpConnectTimeoutException _) {
        preferredIndex = (index + 1) % urls.size();
      } catch (IOException e) {
        preferredIndex = (index + 1) % urls.size();
        throw new IOException(description + " got no response: " + e.getMessage(), e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(description + " was interrupted");
      }
    }
    throw new ConnectException("cannot connect to any of " + urls);
  }
}
