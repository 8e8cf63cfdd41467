/** HTTP requests to a list of nodes: failover, retries, TLS trust and credentials. */
package io.cedarline.client.http;
