package io.cedarline.http;

/** The HTTP methods that a route can serve. */
public enum Method {
  GET,
  /** Served by the path's GET route unless it has its own. The response has no body. */
  HEAD,
  POST,
  PUT,
  DELETE
}
