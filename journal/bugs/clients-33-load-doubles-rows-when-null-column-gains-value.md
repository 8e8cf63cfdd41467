# clients-33: the first text value in a column of NULL doubles every unchanged row

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Fixed**. The cause was read in the code.

- Promise: docs/load.md, `--restart`.
- Trigger: a column has only `NULL` or `n/a`; a row with text is appended; `--restart`.
- Observed: `101 rows made 201 events`.
- Cause: `resolveFields` records no id type for that column. As text, its markers enter the document and the identity.
- Release: has it. Script: `load_doubles_rows_when_null_column_gains_value.py`.
- Fix: Ids come from the cells' text; [the design](../load-identity.md) has the cost. Test: `LoadSequenceIT`.
