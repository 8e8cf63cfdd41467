# clients-31: retries-2 remains with one backup per index

Found by a model tester of the loader, the relay and restores, at d76fd6aa.

- Promise: O6, H10.
- Trigger: `backup --index` for each member of an alias; the unflagged member is restored first.
- Observed: `a write to the alias went to listings-1, and consumer pricing has no event`. The second restore prints that the alias is not added, and exits with 0.
- Cause: `AliasRestore.incompleteAliases` (7157154f) knows only the members in this manifest.
- Release: does not have it. Script: `restore_of_separate_backups_redirects_alias.py`.
- Fix: a backup lists all members of its aliases in `aliases.json`. It is a file of its own, because 0.2.0 refuses an unknown field of the manifest,
  and must restore a backup from feature level 1. With `--index`, it costs one request for each alias.
- Test: `RestoreIT.aliasKeepsItsWriteIndexIfItsMembersHaveSeparateBackups`.
- The same mistake elsewhere, from a tester's lead: a restore was killed after it had created only the unflagged member, and was repeated with `--index`
  for the write index. The unfinished member counted as the write index, although it accepts no write, so the alias was not added. It no longer counts.
  `unfinishedRestoreOfAnotherMemberDoesNotKeepTheAlias` shows it.
- Backups by 0.2.0 have no such file. There, the later backup decides, from feature level 2. If the write index has the earlier backup, the case looks like
  [operations-22](operations-22-restore-takes-over-alias.md), so `restore` still leaves the alias as it is and says so.

Since 0.4.0, the operator decides instead of the later backup; see [first-level-backups](../first-level-backups.md).
