# operations-142: the entry of a new data directory was never synced

A model tester found it in a trace of a real node, and emulated the power loss by removing each directory whose parent had not been synced. POSIX allows that loss; ext4 and XFS with a journal avoid it in practice. Release 0.4.0 has it.

- **Cause:** `DataDirectoryOwner` created the directory with `Files.createDirectories`, so the later durable creation found it present.
- **Fix:** it uses the queue's durable creation, which moved to `common`. So do `cluster up` and `backup`, which synced only the last of several new parents.
- **Test:** `disks/new_data_directory_entry_is_not_synced.py`. It needs `strace`, so it is not in CI.
- **Cost:** one sync for each new directory.
