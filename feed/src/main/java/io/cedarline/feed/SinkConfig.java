package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.sink.SinkProtocol;
import java.net.URI;
import java.net.URISyntaxException;

/** The destination of a push consumer: a validated base URL and topic name. */
public record SinkConfig(String url, String topic) {
  private static final int MAX_URL_LENGTH = 2048;
  private static final int MAX_PORT = 65_535;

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

  /** The URL is left out, because it may hold a password. */
  private static CedarlineException createUrlError(String detail) {
    return new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, "invalid [sink.url]: " + detail);
  }

  public URI toAppendUri() {
    return URI.create(url + (url.endsWith("/") ? "" : "/") + "topics/" + topic + "/append");
  }

  public static SinkConfig read(BinaryReader input) {
    return new SinkConfig(input.readString(), input.readString());
  }

  public void write(BinaryWriter output) {
    output.writeString(url).writeString(topic);
  }
}
