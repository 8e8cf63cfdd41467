# clients-2: a resumed load doubled rows under dynamic templates

- **Found by** a model tester of the clients and connectors. 20,000 rows gave 28,000 documents after one kill, and 40,000 with `--restart`.
- **Cause.** The first run inferred a number, and the second took the type that the template had mapped meanwhile. Derived ids and key
  fingerprints depend on those bytes.
- **Fix.** The checkpoint records `ColumnTypes`. A resumed load converts as its first run did. A restart converts by the current mappings,
  but derives ids with the types of the path's first load.
- **Test.** `LoadIT.aTypeFromADynamicTemplateChangesNoDerivedId`; `resumesFromACheckpointOfFormatVersion1` covers released checkpoints.
- **Cost.** Checkpoint format version 2, which 0.2.0 cannot read. A row is converted twice if the two sets of types differ.
- **Rejected on paper.** Ids from the raw cells would double every row of a released load at its next `--restart`. Keeping the first types
  for documents too would reject `A12` in a keyword column that once had only numbers.
- **Second fix.** That fix left loads by 0.2.0 doubling once, and caused further bugs. [the design](../load-identity.md) replaces its id types, and adopts the raw cells that were rejected above, with a lookup of the old ids. Test: `LoadIdentityIT.findsTheRowsOfALegacyLoad`.
