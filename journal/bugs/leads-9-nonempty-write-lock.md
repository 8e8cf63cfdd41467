# leads-9: a `write.lock` with content left a replica without a search view

Found by a model tester (leads).

## Symptom

The replica tried to open the same directory every second, and health stayed yellow.

## Cause

Lucene's lock refuses a file that is not empty, and that failure did not count as damage.

## Fix

Such a file is deleted before the index opens. No writer can hold it, and the index itself is intact, so no rebuild is needed.

## Test

`LuceneSearchIndexStoreTest.opensAnIndexWhoseLockFileHasContent`.

## Cost and limits

None.
