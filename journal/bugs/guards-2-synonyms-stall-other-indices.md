# guards-2: a change of one index's synonyms stalled the writes of others

Found by a model tester of the guards, on real processes.

- **Symptom.** An update to 40,000 rules stalled another index's writes for 9 s, and a later change of `refresh_interval` for 6 s.
- **Cause.** Applying a definition and validating a write need the schema, on the replication thread, and building a schema compiled the synonyms.
  The analyzers were cached by all settings, so any change compiled them again.
- **Fix.** A schema [no longer compiles synonyms](guards-6-synonyms-exhaust-heap.md); the first worker thread that analyses text does. The node that gets the request validates
  the rules. Analyzers are cached by the settings that they read. A saved query is compiled on the `ANALYSIS` pool if its index has over 8,192 characters of synonyms.
- **Tests.** `SynonymsTest.rulesAreCompiledOnceAndOnlyForAnalysis`, and the script: the slowest write took 0.55 s and 0.24 s, in one run on a busy machine.
- **Cost.** The first search after an update waits for the compilation.
- **Not changed.** A replication thread still parses the JSON of a new definition and builds its fields and other filters, in time linear in its size.
