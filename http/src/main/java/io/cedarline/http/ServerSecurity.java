package io.cedarline.http;

import io.cedarline.common.security.Principal;
import io.cedarline.common.security.TlsIdentity;
import java.util.Map;

/**
 * Turns on TLS and authentication, which a server has only together.
 *
 * @param principalsByKeyDigest the API keys of the process's own configuration
 */
public record ServerSecurity(TlsIdentity tls, Map<String, Principal> principalsByKeyDigest) {
  public ServerSecurity {
    principalsByKeyDigest = Map.copyOf(principalsByKeyDigest);
  }
}
