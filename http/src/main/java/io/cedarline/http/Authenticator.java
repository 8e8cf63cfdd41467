package io.cedarline.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.ApiKeys;
import io.cedarline.common.security.Principal;
import io.cedarline.common.security.Role;
import java.net.InetAddress;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Maps an {@code Authorization} header to a principal. No error quotes the header. Thread-safe. */
record Authenticator(Map<String, Principal> configuredKeys, CredentialVerifier verifier) {
  /** Keeps health and metrics within the timeouts of load balancers and scrapers. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1000;

  /** Completes with the principal, or fails with a 401, or with the verifier's error. */
  CompletableFuture<Authentication> authenticate(@Nullable String header, InetAddress client) {
    if (header == null) {
      return refuse("header [Authorization] is missing; send an API key, or a name and password");
    }
    int separator = header.indexOf(' ');
    String value = header.substring(separator + 1).strip();
    return switch (header.substring(0, Math.max(0, separator)).toLowerCase(Locale.ROOT)) {
      case "apikey", "bearer" -> verifyApiKey(value);
      case "basic" -> verifyBasic(value, client);
      default -> refuse("header [Authorization] must start with ApiKey, Bearer or Basic");
    };
  }

  /**
   * Calls the handler of a request whose credential may have been revoked without this server's
   * knowledge. A fenced read makes the server learn of that, so it is checked afterwards. A
   * document write checks before each attempt, with {@link RestRequest#checkCredential}. Any other
   * request needs confirmed credentials.
   */
  CompletableFuture<RestResponse> handleRevocable(RestRequest request, RestHandler handler) {
    if (request.getRoute().skipsCredentialConfirmation()) {
      return request.getRoute().role() == Role.WRITE
          ? handler.handle(request)
          : handler.handle(request).whenComplete((_, _) -> request.checkCredential());
    }
    return (request.isAdministrativeChange() || request.getRoute().role() == Role.WRITE
            ? verifier.awaitLatestCredentials()
            : verifier.awaitAcknowledgedCredentials())
        .thenComposeAsync(
            _ -> {
              request.checkCredential();
              return handler.handle(request);
            },
            request.getExecutor());
  }

  /** Completes with whether this server has every acknowledged change of a credential. */
  CompletableFuture<Boolean> confirmCredentials() {
    return verifier
        .awaitAcknowledgedCredentials()
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<Authentication> verifyApiKey(String key) {
    // Looking up a digest reveals nothing about a key through its timing.
    String digest = ApiKeys.computeDigest(key);
    Principal configured = configuredKeys.get(digest);
    return configured != null
        ? CompletableFuture.completedFuture(Authentication.ofConstant(configured))
        : requirePrincipal(verifier.verifyApiKey(digest), "the API key is unknown or was deleted");
  }

  /** An API key may stand for the password, since some clients support only this scheme. */
  private CompletableFuture<Authentication> verifyBasic(String encoded, InetAddress client) {
    String decoded;
    try {
      decoded = new String(Base64.getDecoder().decode(encoded), UTF_8);
    } catch (IllegalArgumentException _) {
      return refuse("the Basic credentials are not valid Base64");
    }
    int separator = decoded.indexOf(':');
    if (separator < 0) {
      return refuse("the Basic credentials are not of the form name:password");
    }
    String password = decoded.substring(separator + 1);
    return password.startsWith(ApiKeys.PREFIX)
        ? verifyApiKey(password)
        : requirePrincipal(
            verifier.verifyPassword(decoded.substring(0, separator), password, client),
            "the user name or password is wrong");
  }

  private static CompletableFuture<Authentication> requirePrincipal(
      CompletableFuture<Optional<Authentication>> result, String reason) {
    return result.thenCompose(
        found -> found.map(CompletableFuture::completedFuture).orElseGet(() -> refuse(reason)));
  }

  private static CompletableFuture<Authentication> refuse(String reason) {
    return CompletableFuture.failedFuture(
        new CedarlineException(ErrorType.UNAUTHENTICATED, reason));
  }
}
