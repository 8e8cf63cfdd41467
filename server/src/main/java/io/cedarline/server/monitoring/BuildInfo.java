package io.cedarline.server.monitoring;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/** The version of this build, which Maven writes into {@code build.properties}. */
public record BuildInfo(String version) {
  /** The release of OpenSearch whose API is served. Clients read it from {@code GET /}. */
  static final String API_VERSION = "3.0.0";

  public static BuildInfo load() {
    Properties properties = new Properties();
    try (InputStream input = BuildInfo.class.getResourceAsStream("build.properties")) {
      properties.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new BuildInfo(Objects.requireNonNull(properties.getProperty("version")));
  }
}
