# Changes of existing tests after release 0.4.0

| Test | Change | Why it is as strict |
|---|---|---|
| `BackupIT`, the unknown manifest version | Replaces version 4 by 5, instead of 3 by 4. | A new backup has version 4, so 5 is the first unknown one. |
| `UpgradeIT`, the level at the start | Expects the stored level, or 2 for data of level 1. | It expects 2 for the same fixtures as before, and 3 for that of 0.4.0. |
| `rollback_to_previous_release.py` | Runs from 0.4.0, and then from 0.3.0. | The run from 0.3.0 is unchanged. |
