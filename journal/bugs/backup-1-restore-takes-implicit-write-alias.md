# backup-1: a restore takes the writes of an alias with one unflagged member

Found by a model tester of backup and restore.

The fix of operations-22 compared only flags with the backup. It missed a member that had become the write index by being the only one.

`AliasRestore` now leaves such an alias as it is, unless that member is a part of the restore.
The test is `RestoreIT.restoreOfOneMemberLeavesTheAliasOfTheOtherInUse`.

The cost: after restoring one of a search alias's two indices, the operator adds the alias, as `restore` says. The first fix tried to spare that case.
