# connectors-7: a replacing load was repeated from another machine

Found by a tester, which is a model, with `load/resumed_replacement_doubles_events.py`.

500 replacements made 800 events, and reverted an edit. Without a checkpoint the load began at its first row, which is safe only for creates.

It now resumes from the record; [load-progress](../load-progress.md) has the design and its costs. The tests are `LoadRepeatIT.aReplacementResumesWithoutItsCheckpoint` and `LoadSequenceIT`.
