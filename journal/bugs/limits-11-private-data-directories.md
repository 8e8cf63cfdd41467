# limits-11: data files were readable by every user

Found by a model tester (limits).

## Symptom

Under umask 022, `metadata/cluster-state` and `log/wal` exposed documents and sink credentials.

## Cause

Directories were created with the default mode.

## Fix

At each start, before it listens, a node gives its five subdirectories the mode 0700, and the queue its `topics`. That also repairs existing
data.

## Failed attempts and rejected options

Changing the data directory itself was rejected: it is often a mount point of another owner, or holds other files.

## Test

`AccessControlIT.storesItsDataInPrivateDirectories`, which fails for any further subdirectory too, and
`QueueServerTest.storesTopicsInAPrivateDirectory`.

## Cost and limits

Group access ends too. A subdirectory of another owner cannot be changed, and is logged.
