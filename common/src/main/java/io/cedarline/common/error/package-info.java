/** Errors that reach clients, with the status codes and type names of the OpenSearch API. */
package io.cedarline.common.error;
