# backup-8: a restore that meets an existing index makes an alias answer 409

Found by a model tester of backup and restore.

The fix of operations-7 caused it. All indices are created first, so the refusal of the second left the first unfinished, with its alias.

Indices whose names exist are now requested first, at no cost. The test is `RestoreIT.restoreOfOneMemberLeavesTheAliasOfTheOtherInUse`.
