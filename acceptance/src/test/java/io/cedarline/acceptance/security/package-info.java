/** Tests of clusters with TLS and authentication. */
package io.cedarline.acceptance.security;
