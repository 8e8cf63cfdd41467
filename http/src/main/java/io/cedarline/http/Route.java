package io.cedarline.http;

import io.cedarline.common.security.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An endpoint.
 *
 * {@snippet :
 * router.add(
 *     Route.of(Role.READ, GET, POST)
 *         .at("/_count", "/{index}/_count")
 *         .withParameters("q")
 *         .withBody()
 *         .handledBy(this::countDocuments));
 * }
 *
 * @param name the first method and the first path template, for metrics
 * @param role what a client needs for this route; there is no default
 * @param overloadListener receives the path parameters of a request that gets a 429 before its
 *     handler has returned
 */
public record Route(
    String name,
    Role role,
    boolean isPublic,
    List<Method> methods,
    List<String> paths,
    Set<String> parameters,
    boolean acceptsBody,
    boolean skipsCredentialConfirmation,
    boolean requiresCluster,
    Consumer<Map<String, String>> overloadListener,
    RestHandler handler) {

  public static Builder of(Role role, Method... methods) {
    return new Builder(role, false, List.of(methods));
  }

  /** Starts a GET route that needs no credentials. It must serve only static content. */
  public static Builder ofPublicContent() {
    return new Builder(Role.MONITOR, true, List.of(Method.GET)).withoutClusterCheck();
  }

  /** Collects the parts of a route. */
  public static final class Builder {
    private final Role role;
    private final boolean isPublic;
    private final List<Method> methods;
    private final List<String> paths = new ArrayList<>();
    private final Set<String> parameters = new HashSet<>(ResponseFormat.PARAMETERS);
    private boolean acceptsBody;
    private boolean skipsCredentialConfirmation;
    private boolean requiresCluster = true;
    private Consumer<Map<String, String>> overloadListener = _ -> {};

    private Builder(Role role, boolean isPublic, List<Method> methods) {
      this.isPublic = isPublic;
      this.role = role;
      this.methods = methods;
    }

    /** Adds path templates, in which {@code {name}} matches one segment. */
    public Builder at(String... templates) {
      paths.addAll(List.of(templates));
      return this;
    }

    /** Declares query parameters. A request with any other gets a 400. */
    public Builder withParameters(String... names) {
      return withParameters(List.of(names));
    }

    public Builder withParameters(Collection<String> names) {
      parameters.addAll(names);
      return this;
    }

    /** Allows a JSON or NDJSON body. Without this, a request with a body gets a 400. */
    public Builder withBody() {
      acceptsBody = true;
      return this;
    }

    /**
     * Declares a request that does not wait for a confirmation of its credential, because a fence
     * refuses it after a change to a credential, or because it calls {@link
     * RestRequest#confirmCredential}. With {@link Role#WRITE}, the handler must itself call {@link
     * RestRequest#checkCredential} before it changes anything.
     */
    public Builder withoutCredentialConfirmation() {
      skipsCredentialConfirmation = true;
      return this;
    }

    /** Declares a handler that also answers correctly before this node has joined a cluster. */
    public Builder withoutClusterCheck() {
      requiresCluster = false;
      return this;
    }

    /** {@code listener} runs on an I/O thread, and must neither block nor throw. */
    public Builder withOverloadListener(Consumer<Map<String, String>> listener) {
      overloadListener = listener;
      return this;
    }

    public Route handledBy(RestHandler handler) {
      String name = methods.getFirst() + " " + paths.getFirst();
      return new Route(
          name,
          role,
          isPublic,
          methods,
          List.copyOf(paths),
          Set.copyOf(parameters),
          acceptsBody,
          skipsCredentialConfirmation,
          requiresCluster,
          overloadListener,
          handler);
    }
  }
}
