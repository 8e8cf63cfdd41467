# operations-142: the entry of a new data directory is never synced

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- **Severity:** low. The loss needs a power loss soon after a node's first start, on a file system that does not persist a directory's entry with later
  fsyncs below it. POSIX allows that; ext4 and XFS with a journal do persist it in practice. The power loss is emulated from an strace record.
- **Promise:** B1, and the rule of `Disk.java:13` (a name is durable only after `syncDirectory`). A new cluster's nodes all have it at the same time.
- **Trigger:** `node start --data DIR` where `DIR` does not exist; acknowledged writes; a power loss that drops unsynced directory entries.
- **Cause:** server/src/main/java/io/cedarline/server/node/DataDirectoryOwner.java:20 uses `Files.createDirectories`. `FileSystemDisk.createDirectories`
  later finds that `DIR` exists, and syncs only `DIR` itself. In a trace of mkdir, create, link and rename through 40,000 writes, a split, a rollover and a flush,
  this was the only entry left unsynced. The queue syncs its parents.
  Read, not run: `backup a/b/c` syncs only the last parent (BackupDirectory.java:78), and `certificates` syncs no directory.
- **Release 0.4.0:** has it (`--previous`).
- Script: `disks/new_data_directory_entry_is_not_synced.py`
- `VIOLATION: ['n0'] was not synced, and 0 of 10 writes remain`
