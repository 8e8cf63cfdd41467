# L13: pull cursors miss a start from old disks at level 1

A model reviewer found it among the documented limits. **Open.** `feed/start_from_old_disk_at_level_1_skips_events.py` is expected to fail: a read returns 20 of 30 events.

Release 0.2.0 starts from an older disk, and logs new events under sequence numbers that a client has already read. Its cursor holds only positions. After the upgrade, these
two histories leave the same disk and the same cursor, at position 20:

| History at level 1 | The cursor must |
|---|---|
| 10 writes, a copy of the disk, 10 writes that are read, a start from the copy, 30 writes | Be refused, because it has not seen events 10 to 19 |
| The same first 10 and last 30 writes, of which the client has read 20 | Continue |

The review proposed one `adopt` for each pull consumer. That stops every valid cursor of the second history, until the level is raised to 3, which `_resolve` needs.
A committed position does not separate them either, because a client need not commit. The same read skips the same events on 0.2.0 itself, before any later release runs.
