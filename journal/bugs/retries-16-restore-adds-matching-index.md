# retries-16: a restore that added a matching index repeated a by-query task

The fix for [a retry after a restore](../by-query.md#a-retry-after-a-restore-returned-the-old-task) began a new task whenever the request
resolved to a restored index that the first task lacked. With a pattern, a copy restored under another name was such an index. The second
task then also covered the first one's indices, and changed the documents that had come to match since.

A key now records its task's indices and their originals. A retry starts a task only for a restored index that replaces one of those, and
the task covers no other index. `ByQueryTest.keyKeepsItsTaskWhenARestoreAddsAMatchingIndex` tests it.
