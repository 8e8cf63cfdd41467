# core-162: a by-query task uses a wrong `now` for a minute after the majority's clocks were corrected

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- **Severity:** data loss, but it needs a majority of clocks to have been wrong shortly before.
- **Promise:** W21, W27; docs/by-query.md, "That is the time on which a majority of the nodes agrees".
- **Trigger:** two of three clocks step two days ahead. The operator corrects one, so two clocks are right. 30 s later, `_delete_by_query` with `expires < now` goes to the third node.
- **Cause:** `ClusterClock.readAgreedMillis` returns at once if the time continues `lastAgreedOrigin`, and a confirmed node compares again only after 60 s. `confirmWithAllNodes` would notice, but skips clusters of up to five nodes.
- **Script:** `clocks/corrected_majority_is_ignored_for_now.py` (2 of 2 runs; the control passes)
- `VIOLATION: 60 of 60 unexpired documents are deleted, although two of three clocks have been right for 30 s`
- **0.4.0:** not run. It took `now` from one clock (CHANGELOG), so this is a remainder of that fix.
