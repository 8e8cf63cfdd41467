package io.cedarline.cli.node;

import picocli.CommandLine.Option;

/** The options that choose the address of a server, as a picocli mixin. */
final class ListenOptions {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address to listen on.")
  String host;

  @Option(
      names = "--insecure",
      description = "Allows a host other than loopback, without TLS or authentication.")
  boolean insecure;
}
