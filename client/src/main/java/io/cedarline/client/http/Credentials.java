package io.cedarline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;

/** An API key, or a user name and password. Its string form does not include the secret. */
public final class Credentials {
  private final String headerValue;

  private Credentials(String headerValue) {
    this.headerValue = headerValue;
  }

  public static Credentials ofApiKey(String apiKey) {
    // The HTTP client's own error for an invalid header would quote the secret.
    if (!apiKey.matches("\\p{Graph}+")) {
      throw new IllegalArgumentException("an API key must be printable ASCII without spaces");
    }
    return new Credentials("ApiKey " + apiKey);
  }

  /** Returns credentials for HTTP basic authentication. */
  public static Credentials ofPassword(String userName, String password) {
    if (userName.contains(":")) {
      throw new IllegalArgumentException("user name [" + userName + "] must not contain [:]");
    }
    byte[] pair = (userName + ":" + password).getBytes(UTF_8);
    return new Credentials("Basic " + Base64.getEncoder().encodeToString(pair));
  }

  /** Returns the value of the {@code Authorization} header. */
  public String getHeaderValue() {
    return headerValue;
  }
}
