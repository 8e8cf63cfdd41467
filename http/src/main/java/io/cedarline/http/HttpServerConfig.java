package io.cedarline.http;

import io.cedarline.common.index.Limits;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a server listens, and its limits.
 *
 * @param address port 0 selects a free port
 * @param security null for plain HTTP without authentication
 * @param insecure allows an address other than loopback without {@code security}
 * @param maxBodyBytes applies both before and after gzip inflation
 * @param maxInFlightBytes for all request bodies, read results and unsent responses together
 * @param stallTimeout closes a connection that stops sending its body or reading its response
 */
public record HttpServerConfig(
    InetSocketAddress address,
    @Nullable ServerSecurity security,
    boolean insecure,
    int threadCount,
    int maxBodyBytes,
    long maxInFlightBytes,
    int maxConnectionCount,
    Duration stallTimeout) {

  /** Twice what a connection can hold outside the budget: a request line and headers. */
  private static final int HEAP_BYTES_PER_CONNECTION = 96 << 10;

  public HttpServerConfig {
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve host [" + address.getHostString() + "]");
    }
    if (security == null && !insecure && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "host ["
              + address.getHostString()
              + "] is not a loopback address, and connections have no TLS or authentication;"
              + " pass --security with a directory from [cedarline certificates], or --insecure");
    }
  }

  public String getScheme() {
    return security == null ? "http" : "https";
  }

  /** Returns the default limits. Parsed bodies take several times their size, hence heap / 8. */
  public static HttpServerConfig of(
      InetSocketAddress address,
      @Nullable ServerSecurity security,
      boolean insecure,
      int threadCount) {
    return new HttpServerConfig(
        address,
        security,
        insecure,
        threadCount,
        Limits.MAX_REQUEST_BYTES,
        Runtime.getRuntime().maxMemory() / 8,
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION, 1024, 16_384),
        Duration.ofSeconds(30));
  }
}
