package io.cedarline.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import io.cedarline.common.json.Json;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.security.Principal;
import io.cedarline.common.security.Role;
import io.cedarline.common.text.Utf8;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A complete, routed request. Immutable, provided that the body is not modified. */
public final class RestRequest {
  /** The limit on connections bounds the heap of smaller trees. */
  private static final int SMALL_TREE_BYTES = 8 << 10;

  private final RequestHead head;
  private final byte[] body;
  private final Executor executor;
  private final RequestMemory memory;
  private final CompletableFuture<Void> abandonment;
  private final Supplier<CompletableFuture<Void>> connectionCheck;
  private final @Nullable Authenticator authenticator;

  RestRequest(
      RequestHead head,
      byte[] body,
      Executor executor,
      RequestMemory memory,
      CompletableFuture<Void> abandonment,
      Supplier<CompletableFuture<Void>> connectionCheck,
      @Nullable Authenticator authenticator) {
    this.connectionCheck = connectionCheck;
    this.authenticator = authenticator;
    this.abandonment = abandonment;
    this.memory = memory;
    this.head = head;
    this.body = body;
    this.executor = executor;
  }

  public Method getMethod() {
    return Method.valueOf(head.message().method().name());
  }

  Route getRoute() {
    return head.match().route();
  }

  boolean isAdministrativeChange() {
    return getRoute().role() == Role.ADMIN && !getRoute().methods().contains(Method.GET);
  }

  /** Returns false for a key of the configuration, even if a stored credential has its name. */
  public boolean hasStoredCredential() {
    return head.authentication().isRevocable();
  }

  /** Returns a path parameter that every template of the route has. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(findPathParameter(name), name);
  }

  public @Nullable String findPathParameter(String name) {
    return head.match().pathParameters().get(name);
  }

  /** Returns the client, which has the role that the route requires. */
  public Principal getPrincipal() {
    return head.authentication().principal();
  }

  /**
   * Throws if this server has learned, since it authenticated the request, that its credential has
   * changed.
   */
  public void checkCredential() {
    head.authentication().checkCredential();
  }

  /**
   * Completes with false if the credential may have been deleted without this server's knowledge.
   * It is for a route {@link Route.Builder#withoutCredentialConfirmation}, whose response becomes a
   * 401 if the confirmation reveals a deletion.
   */
  public CompletableFuture<Boolean> confirmCredential() {
    return authenticator != null && head.authentication().isRevocable()
        ? authenticator.confirmCredentials()
        : CompletableFuture.completedFuture(true);
  }

  public QueryParameters getParameters() {
    return head.target().parameters();
  }

  /** Returns a header, decoded as UTF-8. Several values for it raise a 400. */
  public @Nullable String findHeader(String name) {
    List<String> values = head.message().headers().getAll(name);
    if (values.isEmpty()) {
      return null;
    }
    String subject = "header [" + name + "]";
    if (values.size() > 1) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, subject + " has more than one value");
    }
    return Utf8.decode(values.getFirst().getBytes(ISO_8859_1), ErrorType.ILLEGAL_ARGUMENT, subject);
  }

  /** Polls the socket, and fails with a 400 if the client has closed its side of the connection. */
  public CompletableFuture<Void> confirmConnection() {
    return connectionCheck.get();
  }

  /** Returns whether the client has closed its connection, so that work for a read may stop. */
  public boolean isClientGone() {
    return abandonment.isDone();
  }

  /**
   * Returns the error that stops the work of this request, or null unless {@link #isClientGone}.
   */
  public @Nullable CedarlineException findCancellationError() {
    return isClientGone()
        ? new CedarlineException(ErrorType.CANCELLED, "the client has closed the connection")
        : null;
  }

  /**
   * Returns {@code pendingResult}, which fails once {@link #isClientGone}, and so frees the
   * connection.
   */
  public <T> CompletableFuture<T> failWhenClientGone(CompletableFuture<T> pendingResult) {
    abandonment.thenRun(
        () ->
            pendingResult.completeExceptionally(
                new CedarlineException(
                    ErrorType.ILLEGAL_ARGUMENT,
                    "the client closed its side of the connection before the response")));
    return pendingResult;
  }

  public boolean hasBody() {
    return body.length > 0;
  }

  /** Returns the body, inflated and without a byte order mark. It is not copied. */
  public byte[] getBody() {
    return body;
  }

  /** Returns the body, or raises a 400 if there is none. */
  public byte[] requireBody() {
    if (!hasBody()) {
      throw new CedarlineException(ErrorType.PARSING, "request body is required");
    }
    return body;
  }

  /** Counts memory that parsing the body takes, until the response. Throws a 429 or a 413. */
  public void reserveForBody(long byteCount) {
    memory.reserveForBody(byteCount);
  }

  /** Returns an empty reservation for the results of a read. Reads are shed before bodies. */
  public ReadReservation openReadReservation() {
    return memory.openReadReservation();
  }

  /**
   * Parses the body as one JSON object. A missing body is an empty object. It reserves the tree
   * first.
   */
  public ObjectNode parseJsonBody() {
    long nodeBytes = JsonMemory.estimateNodeBytes(body, Limits.MAX_BODY_TOKENS);
    if (nodeBytes > SMALL_TREE_BYTES) {
      reserveForBody(nodeBytes);
    }
    return hasBody()
        ? Json.parseRequestObject(body, ErrorType.PARSING, "request body")
        : Json.MAPPER.createObjectNode();
  }

  /**
   * Returns the executor that the handler was called on. Build the response on it, with {@code
   * thenApplyAsync}, to keep that work off replication and transport threads.
   */
  public Executor getExecutor() {
    return executor;
  }
}
