package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the route of a request. A literal segment takes precedence over a path parameter. Routes
 * are added by one thread before the server starts; afterwards the router is read-only.
 */
public final class Router {
  private static final ErrorType METHOD_NOT_ALLOWED =
      new ErrorType(405, "method_not_allowed_exception");

  private final Node root = new Node();
  private ResponseObserver responseObserver = (_, _, _) -> {};
  private Runnable clusterCheck = () -> {};

  /** A route and the values of its path parameters. */
  record Match(Route route, Map<String, String> pathParameters) {}

  private record Binding(Route route, List<String> parameterNames) {}

  private static final class Node {
    final Map<String, Node> literalChildren = new HashMap<>();
    final Map<String, Binding> bindingsByMethod = new HashMap<>();
    @Nullable Node parameterChild;
  }

  public void setResponseObserver(ResponseObserver observer) {
    responseObserver = observer;
  }

  ResponseObserver getResponseObserver() {
    return responseObserver;
  }

  /** {@code check} throws a {@code CedarlineException} until this node has joined a cluster. */
  public void setClusterCheck(Runnable check) {
    clusterCheck = check;
  }

  /** Throws if {@code route} requires a cluster, and this node has joined none. */
  void checkCluster(Route route) {
    if (route.requiresCluster()) {
      clusterCheck.run();
    }
  }

  public void add(Route route) {
    for (String path : route.paths()) {
      Node node = root;
      List<String> parameterNames = new ArrayList<>();
      for (String segment : RequestTarget.parse(path).segments()) {
        if (segment.startsWith("{")) {
          parameterNames.add(segment.substring(1, segment.length() - 1));
          if (node.parameterChild == null) {
            node.parameterChild = new Node();
          }
          node = node.parameterChild;
        } else {
          node = node.literalChildren.computeIfAbsent(segment, _ -> new Node());
        }
      }
      for (Method method : route.methods()) {
        if (node.bindingsByMethod.put(method.name(), new Binding(route, parameterNames)) != null) {
          throw new IllegalArgumentException("duplicate route [" + method + " " + path + "]");
        }
      }
    }
  }

  /** Returns whether {@code request} has no body, and a route that needs no credentials. */
  boolean isPublic(HttpRequest request) {
    if (HttpUtil.getContentLength(request, 0L) != 0
        || HttpUtil.isTransferEncodingChunked(request)) {
      return false;
    }
    try {
      return findMatch(request.method().name(), RequestTarget.parse(request.uri()))
          .route()
          .isPublic();
    } catch (CedarlineException _) {
      return false;
    }
  }

  /** Returns the match, or throws a 400 for an unknown path and a 405 for an unknown method. */
  Match findMatch(String method, RequestTarget target) {
    Search search = new Search(method, target.segments());
    Match match = search.visit(root, 0);
    if (match != null) {
      return match;
    }
    String description = "uri [" + target.path() + "] and method [" + method + "]";
    if (search.otherMethods.isEmpty()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "no handler found for " + description);
    }
    throw new CedarlineException(
        METHOD_NOT_ALLOWED,
        "Incorrect HTTP method for " + description + ", allowed: " + search.otherMethods);
  }

  /** A depth-first search for one request. */
  private static final class Search {
    final String method;
    final List<String> segments;
    final List<String> parameterValues = new ArrayList<>();
    final Set<String> otherMethods = new TreeSet<>();

    Search(String method, List<String> segments) {
      this.method = method;
      this.segments = segments;
    }

    @Nullable Match visit(Node node, int depth) {
      if (depth == segments.size()) {
        return bind(node);
      }
      String segment = segments.get(depth);
      Node literalChild = node.literalChildren.get(segment);
      Match match = literalChild == null ? null : visit(literalChild, depth + 1);
      // A leading underscore marks an API name, so that an unknown API is reported as such.
      boolean isApiName = depth == 0 && segment.startsWith("_") && !segment.equals("_all");
      if (match == null && node.parameterChild != null && !isApiName && !segment.isEmpty()) {
        parameterValues.add(segment);
        match = visit(node.parameterChild, depth + 1);
        parameterValues.removeLast();
      }
      return match;
    }

    private @Nullable Match bind(Node node) {
      Binding binding = node.bindingsByMethod.get(method);
      if (binding == null && method.equals(Method.HEAD.name())) {
        binding = node.bindingsByMethod.get(Method.GET.name());
      }
      if (binding == null) {
        otherMethods.addAll(node.bindingsByMethod.keySet());
        return null;
      }
      Map<String, String> pathParameters = new HashMap<>();
      for (int i = 0; i < parameterValues.size(); i++) {
        pathParameters.put(binding.parameterNames().get(i), parameterValues.get(i));
      }
      return new Match(binding.route(), pathParameters);
    }
  }
}
