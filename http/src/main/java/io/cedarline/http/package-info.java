/**
 * The HTTP server that the node and the queue share, with the conventions of the OpenSearch API.
 *
 * <p>To add an endpoint, add a {@link io.cedarline.http.Route} to the {@link
 * io.cedarline.http.Router}. The server refuses clients without the route's role, undeclared query
 * parameters, unexpected bodies and cross-origin requests before the handler runs. It applies
 * {@code pretty}, {@code filter_path}, HEAD and gzip to the response, and turns a {@code
 * CedarlineException} into an error response.
 */
package io.cedarline.http;
