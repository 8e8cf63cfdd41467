# operations-22: restoring a former index takes over a live alias

Found by a model tester of operator's tools.

An alias had moved to another index since the backup. After the restore, writes through it went to the restored index, or got 400, because
`restore` added every alias of the backup.

`AliasRestore` omits an alias if one of its current members differs from the backup, and prints that.
`RestoreIT.restoreOfAFormerIndexLeavesItsMovedAliasUnchanged` shows it. The cost: if a backup has only one of an alias's indices, the operator adds the alias.

The first plan was a 409 from the cluster whenever a restore changes a write index. That also refuses the second index of a search alias,
and only the backup tells that case apart.
