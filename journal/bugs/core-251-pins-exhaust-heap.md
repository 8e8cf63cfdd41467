# core-251: a change of a definition beside by-query tasks exhausted the heap

A model tester found it on real processes with heaps of 505 MB. An index had 2.4 MB of synonyms and 24 tasks. One write with a new field grew the cluster state from 4.7 to 120 MB, and up to three nodes exited. It is new since 0.4.0.

- **Cause:** the first change copied the whole former definition into each task's pin, and no budget counted pins.
- **Fix:** a pin omits its settings while they equal the active ones, so a new field copies only the mappings. The state now stays at 4.7 MB. What pins do hold may take 1/64 of the heap, and a change beyond that is refused before it is saved.
- **Rejected on paper:** one stored copy for each version, which needs a new part of the index's metadata, its collection, and its place in backups. Letting a task follow new settings if its query analyzes no text, because the pinned mappings may name an analyzer that they remove.
- **Tests:** `ByQueryBoundsTest.newFieldCopiesNoSettingsIntoATask`, and `limits/pinned_definitions_exhaust_heap.py`. With `TRIGGER=synonyms`, three tasks allow the update, and ten get it refused.
- **Cost:** at that heap, a synonym update of that size must wait while more than three tasks run. At 14 GiB, all 32 fit. The empty settings are a new form, within level 4's pins.
- **Not examined:** restored tasks that await their retry also hold a definition each.
