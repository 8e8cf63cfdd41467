# operations-1: a node that returns to its former data path is trusted

Found by a model tester of the operator's tools.

## Symptom

n2's directory is copied to another path, and n2 runs there while n1 is down. n2 then starts at the first path while n0 is
down. n1 and n2 elect a leader, 20 acknowledged writes are gone, and health is green.

## Cause

The restart marker is named by the data path. A run at another path, or on another machine, leaves it valid.

## Fix

- **One machine.** `DISK_ID.latest` in the runtime directory names the marker of the disk's latest run, and no other marker
  counts. It is written after the suspect flags are durable; the other order would trust the old copy after a crash in between.
- **Another machine and back.** No local file can tell. The peers refuse the superseded disk: see
  [operations-2](operations-2-copied-disk.md).

The marker by path keeps its name and layout, so 0.2.0 and this release trust each other's.

Rejected on paper: a second full marker by disk id. It doubles the writes after each fsync, and 0.2.0 would not update it, so
every upgrade after a rollback would start suspect.

## Tests

`RestartMarkerTest.formerDataPathIsSuspectAfterARunAtAnother`, and
`IdentityIT.nodeThatReturnsFromAnotherMachineStopsOnceAndThenCatchesUp`.

## Cost

One small file in memory for each disk. A run of 0.2.0 at another path is not recorded.
