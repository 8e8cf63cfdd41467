# One search, one set of synonyms (search-22)

## Problem

A recorded history had one page that fitted neither the rules before a synonym update nor those
after it. Each node searched with its own latest schema. That was right while a generation could
only gain fields, and live synonyms ended that assumption. The update's fence only orders the
searches that start after it has returned.

## Options

Only the last was built; none was timed.

| Option | Verdict |
|---|---|
| Send the rules with each query | They can be megabytes. |
| Keep former rules on each node | A lagging node still lacks the new ones, and it needs a retention time. |
| Compare definition versions | Every dynamically added field would restart searches. |
| Compare fingerprints in the responses | The query's work is wasted, and the lagging node does not learn that it lags. |
| **Send the coordinator's fingerprint** | 8 bytes, and only for an index with synonyms at feature level 3. |

A node with other rules and a newer state answers `STALE_METADATA`, so the coordinator catches up
and restarts. One with an older state fetches the newer one, and meanwhile other replicas answer.
The same fault existed in two more places, found by reading: a fetch with highlighting, and the
opening of a point in time, which would have kept the mixture for its whole life. Both carry the
fingerprint too. `SynonymAgreementTest` covers the query in both directions and the point in time;
the fetch has no test of its own.
