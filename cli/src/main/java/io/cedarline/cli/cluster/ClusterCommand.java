package io.cedarline.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Starts, forms or upgrades a cluster.",
    subcommands = {ClusterUpCommand.class, BootstrapCommand.class, FeatureLevelCommand.class})
public final class ClusterCommand {}
