package io.cedarline.cli.relay;

import picocli.CommandLine.Command;

/** Groups the {@code relay} subcommands. */
@Command(
    name = "relay",
    description = "Copies a change feed into another system.",
    subcommands = KafkaRelayCommand.class)
public final class RelayCommand {}
