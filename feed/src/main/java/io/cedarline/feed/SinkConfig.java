package io.cedarline.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.sink.SinkProtocol;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The destination of a push consumer: a validated base URL and topic name.
 *
 * @param authorization the secret value of the {@code Authorization} header; no API response or log
 *     contains it
 */
public record SinkConfig(String url, String topic, @Nullable String authorization) {
  private static final int MAX_URL_LENGTH = 2048;
  private static final int MAX_PORT = 65_535;

  private static final int MAX_SECRET_LENGTH = 4096;

  /** Creates a sink without credentials. */
  public SinkConfig(String url, String topic) {
    this(url, topic, null);
  }

  /** Validates user input, and throws a 400 that names the cause. */
  public static SinkConfig parse(String url, String topic) {
    SinkProtocol.validateName("topic", topic);
    if (url.length() > MAX_URL_LENGTH) {
      throw createUrlError("it exceeds " + MAX_URL_LENGTH + " characters");
    }
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException e) {
      throw createUrlError("expected http://host:port: " + e.getReason());
    }
    if (!"http".equals(uri.getScheme()) && !"https".equals(uri.getScheme())) {
      throw createUrlError("the scheme must be http or https");
    }
    if (uri.getHost() == null || uri.getPort() == 0 || uri.getPort() > MAX_PORT) {
      throw createUrlError("expected a host, and optionally a port from 1 to " + MAX_PORT);
    }
    if (uri.getRawUserInfo() != null || uri.getRawQuery() != null || uri.getRawFragment() != null) {
      throw createUrlError("it must not have credentials, a query or a fragment");
    }
    return new SinkConfig(url, topic);
  }

  public SinkConfig withApiKey(String apiKey) {
    if (!apiKey.matches("\\p{Graph}+")) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "[sink.api_key] must be printable ASCII without blanks");
    }
    return withAuthorization("Bearer " + apiKey);
  }

  public SinkConfig withPassword(String userName, String password) {
    if (userName.contains(":")) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "[sink.username] must not contain [:]");
    }
    return withAuthorization(
        "Basic " + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8)));
  }

  private SinkConfig withAuthorization(String headerValue) {
    if (!url.startsWith("https:")) {
      throw createUrlError("a sink with credentials requires https");
    }
    if (headerValue.length() > MAX_SECRET_LENGTH) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "the sink's credentials exceed " + MAX_SECRET_LENGTH + " characters");
    }
    return new SinkConfig(url, topic, headerValue);
  }

  /** The URL is left out, because it may hold a password. */
  private static CedarlineException createUrlError(String detail) {
    return new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, "invalid [sink.url]: " + detail);
  }

  public URI toAppendUri() {
    return URI.create(url + (url.endsWith("/") ? "" : "/") + "topics/" + topic + "/append");
  }

  public static SinkConfig read(BinaryReader input) {
    return new SinkConfig(
        input.readString(), input.readString(), input.readNullable(BinaryReader::readString));
  }

  public void write(BinaryWriter output) {
    output
        .writeString(url)
        .writeString(topic)
        .writeNullable(authorization, (value, out) -> out.writeString(value));
  }

  /** Leaves out the credentials. */
  @Override
  public String toString() {
    return toAppendUri().toString();
  }
}
