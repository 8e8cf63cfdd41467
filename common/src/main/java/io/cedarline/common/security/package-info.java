/** Roles, API keys and TLS identities, shared by nodes, the queue and the commands. */
package io.cedarline.common.security;
