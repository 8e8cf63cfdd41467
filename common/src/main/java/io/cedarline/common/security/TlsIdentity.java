package io.cedarline.common.security;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * What a process presents in a TLS handshake, and whom it trusts.
 *
 * @param chain the process's certificate, then any intermediate ones
 * @param authorities the issuers that it accepts for other nodes
 */
public record TlsIdentity(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
  /** Returns the common name of the subject, which for a node is its name, or "" without one. */
  public static String getCommonName(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().reversed().stream()
              .filter(part -> part.getType().equalsIgnoreCase("CN"))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse("");
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("the certificate's subject is invalid", e);
    }
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "TlsIdentity[" + chain.getFirst().getSubjectX500Principal() + "]";
  }
}
