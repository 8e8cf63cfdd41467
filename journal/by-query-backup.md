# A backup holds each keyed task, and its key finishes it

## Problem

A backup had each document's outcome, but no task. A repeated request therefore started a new task. With `max_docs` 100 it deleted 100 further documents, it deleted documents that
were written after the first request, and it followed an alias that had moved.

## Options

Only the last was built; the others have no numbers.

1. **Refuse every known key after a restore.** A task that the backup cut in half could never be finished, and an increment cannot be sent again with a new key.
2. **Store the task as it was before the first page, and continue from there.** Later pages hold some later deletions. Those no longer match and are not counted, so `max_docs` is exceeded.
3. **Store it as it was after the last page, and continue from there.** Early pages lack changes that the counts include.
4. **Store it as it was after the last page, and first replay the scan up to that position.** The replay writes every untouched match and counts nothing. The uncounted batch of
   the checkpoint follows, and then the rest of the scan.

## Details

- A restore keeps sequence numbers and continues far above them, so the start sequences stay valid with any number of shards.
- A task can start and end while one index is read. A completed keyed task therefore keeps its plan and position. The cluster state is stored whole after each change, so only the
  latest 1 MiB of them are kept. Without its plan, a restored task reports a 409 and changes nothing.
- The tasks are read before and after each index, not once for the backup: no rollover can lie within that time, so the pinned definition fits the pages. The restore merges the entries
  of a task, and takes the latest position.
- The first version read the tasks linearizably, and so broke backups without a metadata majority, as `MetadataOutageIT` showed. Such a backup now uses its node's state, and gives a
  running task no plan, because its position may be behind the pages.
- A restored task waits for its key. `restore --as` makes a copy beside a live index, and nobody expects that copy to change by itself.
- The replay cannot tell the task's own changes from edits after the restore, so such an edit stays counted as a change. If the first task counted a conflict for an edit that the backup
  lacks, the replay changes that match in addition to the counts.
- For a backup without tasks, the source cluster returns a task that ended before the backup began. A new cluster cannot know, so the manual no longer advises a repetition.

## Checks

`ByQueryRestoreTest` places a task before, across either end of, around and inside a backup. Without the import, its deletions, its cancellation and its task of two indices fail. Its increments
pass either way, because stored outcomes already protected them. On a real node, an increment of 19,000 of 20,000 documents was backed up after about 500, and restored into another shard count. Its key then
left exactly 19,000 documents with one increment.
