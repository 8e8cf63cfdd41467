# The coordinator's result cache

## Problem

A repeated search could skip its whole fan-out. But a write must be searchable in 2 s, no result may be staler
than `max_staleness`, and none may outlive an acknowledged refresh, although any node can be a coordinator.

## Lifetime

A fixed time to live would add to the age of the view, which is up to 1 s already. So a node reports how long its
views may be repeated: until 1.7 s after the ReadIndex that they cover, and never beyond their lease. The
coordinator counts that from the start of the search, which needs no shared clock. With many shards one is always
about to refresh, so an entry lasts about 0.7 s.

## Refresh

| Option | Verdict |
|---|---|
| Validate each hit with the nodes | That is the fan-out again. |
| A refresh tells every node, or waits 1.7 s for it | With one node dead, every `refresh=true` would take 1.7 s. |
| A replica remembers who queried it in the last 1.7 s, and revokes their results before it confirms | Chosen. A dead coordinator delays refreshes only until its last grant ends. |

A revocation raises an epoch that is part of the key, and is read before a search starts. It therefore also ends
a search in flight, which nobody can join afterwards. A restarted replica has forgotten its grants, so for 1.7 s
it revokes on all nodes. A replica that a refresh cannot reach is waited out as before, and its results end with
its lease.

The simulator's searches use the cache. With the revocation taken out, 4 of its first 16 seeds fail
`P1_SAVED_WRITES_BECOME_SEARCHABLE`, and so do 11 of the 30 cases of `RefreshTest`.

## What is stored

One byte array for each result. Kept as objects, a second of results would be millions of them for each young
collection to copy; that was estimated, not measured. Rendered responses would save about 25 µs of parsing and
rendering on a hit, but would put the cache in `server`, where the simulator does not reach.

## Gain

One node with threads for 4 cores, 4 million listings, the benchmark's mix, no edits. One run of each, after 70 s
of warm-up, in three windows of 3 s:

| | Hit rate | Searches/s | CPU µs per search, all included |
|---|---|---|---|
| `request_cache=false` | | 12,866, 12,592, 12,247 | 395, 409, 413 |
| Default | 20%, 19%, 19% | 20,689, 20,450, 20,949 | 254, 264, 256 |

The gain exceeds the hit rate. Popular searches match more and fetch full pages, which explains some of it. But
the machine's speed varies between runs, and the faster run had begun to repeat its 1.2 million requests, which
favours the fetch cache. The hit rate falls with the rate per coordinator, which is 4,200 a second in production.

## A bug

`OverloadIT` failed, because no search was shed any more: a search that joined an equal one reserved no memory
until the result arrived. It now reserves like any other. The test did not change. One unit test did:
`shedsSearchesBeyondQueueCapacity…` sends 4,000 equal searches to fill the queue, and now turns the cache off.

Revoking on every known node after a restart was wrong: a wiped node knows none. A node now waits out the 1.7 s
instead ([seed 83523](verification.md#simulator-failures)).

## Equal searches that fail

Three equal searches on a cut-off node once got their 503 after 7, 13 and 25 s: a search that joined another began its own 10 s of
retries after that one failed. a3d8c81 had since ended that, without a test. The test for it found the remainder: the joining search
still made one more round, which cost a further second against silent nodes (32 s, against a deadline of 31 s, in virtual time).
It now takes the first search's 503 once its own retry window or timeout has passed. Other failures are not shared, because a
cancellation or a memory refusal belongs to one request.

A search still waits for its whole `timeout` if the only replicas are silent. Failing it after 10 s was rejected, because a paused
node may yet answer within the time that the client allowed.
