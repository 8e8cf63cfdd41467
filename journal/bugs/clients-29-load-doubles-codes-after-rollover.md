# clients-29: a rollover from long to keyword changes derived ids

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Fixed**. The cause was read in the code.

- Promise: docs/load.md, "Later changes of the mappings do not change that id", and `--restart` writes a row without an id "only if it is new".
- Trigger: rows without ids have `02134` (or 19 digits) in a `long` field; a rollover maps it as `keyword`; `--restart`.
- Observed: `101 rows made 201 events`.
- Cause: `isCode` in `CsvSource.formatIdentity` (d4d1a581) depends on the current mapping.
- Release: has it. Script: `load_doubles_codes_after_rollover.py`.
- Fix: Ids come from the cells' text; [the design](../load-identity.md) has the cost. Test: `LoadSequenceIT`.
