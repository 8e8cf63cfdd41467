# suspects-8, U3: a source that returned after its restore repeated the restored events

Found by a model tester of release 0.4.0.

- **Symptom.** The sink had 20 events with 10 event ids.
- **Cause.** The restore left the source's cursor valid, and only restored consumers read the marker.
- **Fix.** From level 4, a restore fences that cursor before it delivers. A first restore with restored events left likewise stops when it finds that a second
  holds the marker. See [restore-and-sinks.md](../restore-and-sinks.md).
- **Tests.** `RestoredEventsTest.runningSourceCannotAppendAfterItsRestore`, and `backup/returning_source_repeats_restored_events.py`.
- **Cost.** The source's consumer cannot use that sink again. Below level 4, the bug remains.
