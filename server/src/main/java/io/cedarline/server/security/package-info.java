/** The {@code /_security} endpoints, and the verification of the cluster's users and API keys. */
package io.cedarline.server.security;
