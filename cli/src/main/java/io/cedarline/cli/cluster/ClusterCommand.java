package io.cedarline.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Starts or forms a cluster.",
    subcommands = {ClusterUpCommand.class, BootstrapCommand.class})
public final class ClusterCommand {}
