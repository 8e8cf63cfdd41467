package io.cedarline.http;

import io.cedarline.common.security.Principal;
import io.cedarline.common.security.TlsIdentity;
import java.util.Map;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Turns on TLS and authentication, which a server has only together.
 *
 * @param principalsByKeyDigest the API keys of the process's own configuration
 * @param sinkKey with which all nodes encrypt the credentials of sinks; a queue has none
 */
public record ServerSecurity(
    TlsIdentity tls, Map<String, Principal> principalsByKeyDigest, @Nullable SecretKey sinkKey) {
  public ServerSecurity {
    principalsByKeyDigest = Map.copyOf(principalsByKeyDigest);
  }
}
