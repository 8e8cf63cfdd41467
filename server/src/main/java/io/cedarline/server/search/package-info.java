/** The HTTP endpoints {@code _search}, {@code _count} and {@code _msearch}. */
package io.cedarline.server.search;
