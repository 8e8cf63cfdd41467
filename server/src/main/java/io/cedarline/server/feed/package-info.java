/** The {@code /_feed} endpoints. */
package io.cedarline.server.feed;
