# operations-92: a retry deletes documents of a restored copy that it does not name

A model tester found it in the unreleased restore of by-query tasks. A retry falls back to the tasks of any index, because an alias may have moved. After the index was deleted and created again, that selected the task of
a copy from `restore --as`, and finished it there.

An imported task now records that its index was renamed, and then answers only a request that names that index. The retry gets a 422.
The test is `ByQueryRestoreTest.copyDoesNotTakeTheRetryForARecreatedIndex`.

**Cost.** One more field of an imported task, which exists only from feature level 4.
