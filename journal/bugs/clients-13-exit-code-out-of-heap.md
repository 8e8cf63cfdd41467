# clients-13: out of heap, load and the relay exited with 3

- **Found by** a model tester of the clients and connectors. With 64 MiB, 776,000 of 900,000 rows were loaded, under the code that says all others are.
- **Cause.** `-XX:+ExitOnOutOfMemoryError` always exits with 3.
- **Fix.** For those two commands, `bin/cedarline` has the JVM kill itself first, which gives 137.
- **Test.** `DistributionIT.aLoadThatRunsOutOfMemoryDoesNotExitWithTheCodeOfRejectedRows`.
- **Cost.** None.
- **Rejected on paper.** Catching the error to exit with 1: Kafka's threads and futures catch it themselves. Another code for the results
  would break released scripts and units.
- **Not changed.** An unclosed quote still buffers the rest of the file, so with a small heap it gives 137 instead of its line.
