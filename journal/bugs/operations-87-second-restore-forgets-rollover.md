# operations-87: a restored deletion deletes documents that never matched

A model tester found it in the unreleased restore of by-query tasks. A restored task awaited its retry while a rollover changed a field of its query. A second backup and restore gave the pinned
definition the new index's generation, so the guard no longer saw the rollover, and the replay deleted 486 of 900 other listings.

A waiting task is now exported without a plan once its index has rolled over, so its key gets the 409. That also holds for a harmless rollover.
The test is `tasks/second_restore_replays_task_after_rollover.py`.
