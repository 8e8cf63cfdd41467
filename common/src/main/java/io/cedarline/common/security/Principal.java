package io.cedarline.common.security;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.text.Wildcards;
import java.util.List;

/**
 * The name and permissions of a credential. It maps to JSON.
 *
 * @param consumers the consumer names that {@link Role#FEED} covers, with {@code *} as a wildcard
 */
public record Principal(String name, List<Role> roles, List<String> consumers) {
  /** Every client of a server that runs without authentication. */
  public static final Principal ANONYMOUS =
      new Principal("anonymous", List.of(Role.ADMIN), List.of());

  public Principal {
    if (roles.isEmpty()) {
      throw new IllegalArgumentException("[roles] must not be empty");
    }
    roles = roles.stream().distinct().sorted().toList();
    consumers = List.copyOf(consumers);
  }

  public boolean hasRole(Role role) {
    return role == Role.MONITOR || roles.contains(role) || roles.contains(Role.ADMIN);
  }

  /** Throws a 403 unless this principal has {@code role}. */
  public void checkRole(Role role) {
    if (!hasRole(role)) {
      throw new CedarlineException(
          ErrorType.FORBIDDEN,
          "this request requires role [%s], but [%s] has %s"
              .formatted(role.getApiName(), name, roles.stream().map(Role::getApiName).toList()));
    }
  }

  /** Throws a 403 unless this principal may read and commit {@code consumer}. */
  public void checkConsumer(String consumer) {
    if (!hasRole(Role.ADMIN)
        && consumers.stream().noneMatch(pattern -> Wildcards.matches(pattern, consumer))) {
      throw new CedarlineException(
          ErrorType.FORBIDDEN,
          "[%s] may use the consumers %s, but not [%s]".formatted(name, consumers, consumer));
    }
  }
}
