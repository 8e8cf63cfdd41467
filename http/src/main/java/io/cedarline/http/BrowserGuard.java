package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.Locale;

/**
 * Keeps web pages of other origins away from the server, which a browser on the same machine can
 * reach even when the server listens on loopback only.
 *
 * @param scheme {@code http} or {@code https}, as in the server's own origin
 * @param checksHost whether to refuse DNS names other than {@code localhost}; with DNS rebinding, a
 *     page's own origin resolves to loopback, and only {@code Host} shows it
 */
record BrowserGuard(String scheme, boolean checksHost) {

  void check(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (checksHost && host != null && !isAddressOrLocalhost(host)) {
      throw new CedarlineException(
          ErrorType.FORBIDDEN,
          "header [Host] is [" + host + "]; a loopback server expects localhost or an IP address");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase(scheme + "://" + host)) {
      throw new CedarlineException(
          ErrorType.FORBIDDEN, "requests from origin [" + origin + "] are refused");
    }
    // Image and script loads carry no Origin header.
    String site = headers.get("sec-fetch-site");
    if (site != null && !site.equals("same-origin") && !site.equals("none")) {
      if (!"document".equals(headers.get("sec-fetch-dest"))) {
        throw new CedarlineException(
            ErrorType.FORBIDDEN, "requests with header [Sec-Fetch-Site: " + site + "] are refused");
      }
    }
  }

  private static boolean isAddressOrLocalhost(String authority) {
    int portSeparator = authority.lastIndexOf(':');
    boolean hasPort = portSeparator > authority.lastIndexOf(']');
    String host = hasPort ? authority.substring(0, portSeparator) : authority;
    return NetUtil.isValidIpV4Address(host)
        || host.toLowerCase(Locale.ROOT).equals("localhost")
        || NetUtil.isValidIpV6Address(host);
  }
}
