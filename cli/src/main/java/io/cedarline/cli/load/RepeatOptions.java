package io.cedarline.cli.load;

import picocli.CommandLine.Option;

/** The options that allow a load although the index may have its rows, as a picocli mixin. */
final class RepeatOptions {
  @Option(
      names = "--restart",
      description =
          "Loads the whole file again, although it was loaded. With ids, also after a change.")
  boolean restarts;

  @Option(
      names = "--append",
      description =
          "Adds a file without ids to an index that has documents. Stops before writing if rows"
              + " repeat those documents.")
  boolean appends;

  @Option(
      names = "--allow-duplicates",
      description = "With --append or --restart: loads repeated rows as further documents.")
  boolean allowsDuplicates;

  // Off by default, because it trades exactly-once loading for availability. Turn it on if only one
  // state directory loads the file. See journal/bugs/clients-206-load-without-metadata-majority.md.
  @Option(
      names = "--allow-unrecorded",
      description =
          "Loads a file with ids even without a metadata majority. Until the index has its record,"
              + " another --state-directory would write its rows again.")
  boolean allowsUnrecorded;
}
