/** The {@code feed} commands. */
package io.cedarline.cli.feed;
