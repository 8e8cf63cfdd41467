package io.cedarline.cli.node;

import picocli.CommandLine.Command;

/** Groups the {@code node} subcommands. */
@Command(
    name = "node",
    description = "Runs or administers one node.",
    subcommands = {
      NodeStartCommand.class,
      NodeDrainCommand.class,
      NodeRemoveCommand.class,
      NodeTrustDiskCommand.class
    })
public final class NodeCommand {}
