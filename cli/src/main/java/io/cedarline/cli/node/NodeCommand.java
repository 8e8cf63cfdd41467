package io.cedarline.cli.node;

import picocli.CommandLine.Command;

/** Groups the {@code node} subcommands. */
@Command(
    name = "node",
    description = "Runs or administers one node.",
    subcommands = {})
public final class NodeCommand {}
