# Three suspected faults in `storage`

All three came from reading the code. `experiments/storage-leads/run.sh` tests each against a built checkout. The figures are from JDK 25 on ext4.

| Suspicion | Release 0.3.0 | After the fixes |
|---|---|---|
| A lack of file descriptors is recognised only in English | Confirmed: under `de_DE.UTF-8`, `verifyChecksums` on an intact store threw `UnreadableDataException: ... Zu viele offene Dateien` | `UncheckedIOException`, as under `C` |
| The file id can use the modification time | Confirmed: without birth times, 4 of 5 restored files had the original's id; with them, 0 of 5 | 0 of 5 in both cases |
| A snapshot opens files by a path that was renamed | Refuted: 100,000 of 100,000 reads were correct, with partitioned indexes and without | Unchanged |

## Translated error texts

The JVM calls `setlocale(LC_ALL, "")`, and RocksDB builds its messages with `strerror_r`. `NativeGuard` therefore took an intact store for damaged, which stops and rebuilds
the replica. Its match of `No space left on device`, for the options file, had the same flaw. `RocksEngine` now sets `LC_MESSAGES` to `C`.

| Rejected on paper | Why |
|---|---|
| Read errno from the status | The status has no sub-code for `EMFILE`. |
| Count the open descriptors after the failure | Other threads may have closed some by then. |
| Set the variable in `bin/cedarline` | `LC_ALL` overrides it, and `cluster up` starts `java` directly. |
| Compare with `strerror` of each value | It needs the same native call, and one constant for each error. |

`UnreadableTableTest.engineDisablesTheTranslationOfErrorTexts` checks the locale, not a translated text, because a test machine need not have translations.

## File systems without birth times

The experiment clears `STATX_BTIME` with a preloaded library; no such file system was mounted. The JDK then returns the modification time, which `cp -a` keeps, and ext4 usually reuses
the inode of a file that was just deleted. A directory that was restored in place thus passed its [fingerprint](bugs/identity-1-trusted-copy.md).

`FileSystemDisk` now uses the inode's change time if it is over a second later than that time, but only where the directory's creation and modification times are equal. The ids of
earlier releases stay valid. Using the change time everywhere was rejected on paper: a `chown` before a reboot would make a sole node wait for its operator. Without birth times it does, which
is the safe error. Test: `CopiedDirectoryTest.changedInodeIsACopyOnlyWithoutBirthTimes`.

## The renamed store

The experiment reopens a store that had 40 flushes, so that no block is cached, and takes a snapshot. It renames the directory, closes the store, opens the new path, and overwrites every row with 40 more flushes.
The snapshot still returns every old value, because `max_open_files = -1` keeps each table open. Closing it afterwards deletes nothing of the successor, whose checksums verify.
