/** The {@code relay} commands. */
package io.cedarline.cli.relay;
