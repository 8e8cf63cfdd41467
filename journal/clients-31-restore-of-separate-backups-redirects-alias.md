# clients-31: retries-2 remains with one backup per index

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Open**; no fix was attempted. The cause was read in the code.

- Promise: O6, H10.
- Trigger: `backup --index` for each member of an alias; the unflagged member is restored first.
- Observed: `a write to the alias went to listings-1, and consumer pricing has no event`. The second restore prints that the alias is not added, and exits with 0.
- Cause: `AliasRestore.incompleteAliases` (7157154f) knows only the members in this manifest.
- Release: does not have it. Script: `restore_of_separate_backups_redirects_alias.py`.
