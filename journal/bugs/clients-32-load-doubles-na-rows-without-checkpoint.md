# clients-32: a column of NA doubles every row once the checkpoint is lost

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Fixed**. The cause was read in the code.

- Promise: docs/load.md, "The checkpoint is lost: as `--restart`", so a row without an id is written only if new. (C7's summary lists a lost checkpoint as a limit.)
- Trigger: an unmapped column has only `NA`; the same file is loaded again without the state directory.
- Observed: `100 rows made 200 events`.
- Cause: `CsvSource.resolveFields` omits the column from the identity only while it is unmapped, and the first load maps it.
- Release: does not have it. Script: `load_doubles_na_rows_without_checkpoint.py`.
- Fix: Ids come from the cells' text; [the design](../load-identity.md) has the cost. Test: `LoadSequenceIT`.
