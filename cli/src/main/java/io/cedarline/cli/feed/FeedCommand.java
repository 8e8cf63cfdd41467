package io.cedarline.cli.feed;

import picocli.CommandLine.Command;

/** Groups the {@code feed} subcommands. */
@Command(name = "feed", description = "Reads change feeds.", subcommands = FeedTailCommand.class)
public final class FeedCommand {}
