# clients-232: a resumed load of 0.4.0 changes its reading in the middle of the file

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium-low (mixed values in one column, exit code 0, no warning). The first two cases are also at 5b848c44. The third is new with **9d461be3**, whose documentation promises the opposite; 5b848c44 refused it before writing.
- Promise: docs/load.md#loads-by-release-040, C8.
- Trigger: 0.4.0 began a load with `--date-format` for a field that has a `format`, or `--decimal-separator` for a `rank_feature`. It ignored both (connectors-8 and 9). This build resumes it.
- Cause: `Column` applies these options to the remaining rows, and nothing reports that the earlier ones differ. With a pattern for the whole file, `createDateParser` continues after `reportAmbiguity` with a parser that rejects each contradicting cell, not with the reading of 0.4.0.
- Script: `load/upgraded_load_changes_its_reading.py`
- `VIOLATION: column-pattern: exit code 0, 50 equal cells give {'01/02/2024': 30, '02/01/2024': 20}; separator: exit code 0, 50 equal cells give {1500: 20, '1.500': 30}; file-pattern: exit code 3, 50 equal cells give {'01/02/2024': 30}`
