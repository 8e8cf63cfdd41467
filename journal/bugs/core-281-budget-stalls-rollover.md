# core-281: the budget for pins stalled an accepted rollover or reshard

A model tester of the fix of core-251 found it on real processes. With 2.2 MB of synonyms, a heap of 640 MB and five by-query tasks, a rollover never switched, under green health. No release has it.

- **Cause:** the last step changes the settings, which gave each pin a copy. The budget refused that step, and the controller repeated it silently.
- **Rejected on paper:** never refusing a controller's step, which brings back core-251 at the end of a reshard.
- **Fix:** a pin counts what a running rollover or reshard will add. The request that starts it, or a further task, gets the 400, and no step raises the count.
- **Test:** `limits/rollover_waits_for_by_query_tasks.py`, also with `OPERATION=reshard`.
- **Cost:** such an operation must wait for the tasks before it starts.
