# A placement controller without state

## Problem

A move has five steps on three nodes, and any of them, or the controller, may crash between two. Shards also split during moves.

## Options

| Option | Outcome |
|---|---|
| Store a desired placement, or a record per move, in the metadata | Not built. It is a second authority beside the shard's log, and every split would have to rewrite it. |
| Derive the next step from the reported membership | Chosen. A learner means "promote", a surplus voter means "remove", too few means "join". |

Without a record, the controller does not know which voter a move was meant to replace. The surplus voter is chosen by the same order that chose the move (leaving, fullest row, highest load), and a move starts only if it lowers a sum of squared counts, so it cannot oscillate. Moves start in rounds, because the source of a running move still counts as loaded. The tests assert that nothing moves once the cluster has converged.

The same lack of memory has one visible cost. A rebuild is recognised as "a learner that fills a missing voter", so raising `number_of_replicas` logs a repair marker too. Remembering lost replicas in the controller's memory would instead lose markers in a crash.

Routes in the metadata looked like a cheaper proof for deleting a replica than the leaders' reports. They are not one: a route's index advances only when it sees a different membership, so a learner that came and went between two heartbeats would never be deleted.

## Remove first or promote first

The first version removed a dead voter before promoting its replacement (3, 2, 3 voters). The other order (3, 4, 3) raises the quorum to three with one voter dead, so a failure of the new node in that moment stalls the shard.

That was the wrong trade. In the change from two voters to three, an entry can commit on the new voter and one old one. If the old one is then rolled back, it and the other form a complete two-voter election, and the entry is lost. The order is now promote first: the window is about one controller step, and it risks a stall instead of a loss. A wiped or corrupt member is still removed first, because its node may be the only place for the replacement; [joint consensus](two-voters.md) later made that safe.

## Measurement

Four nodes on one machine (`cluster up --nodes 4 --memory 6gb --cores 8`), 400,000 documents of about 500 bytes in 4 shards, eight closed-loop clients sending skewed partial updates. The 32-core machine was shared, with a load average of 118 to 217, so these show function, not speed. One run; each drain moved five replicas, and was cancelled afterwards so that replicas moved back during the phase that follows.

| Phase | Duration | p50 ms | p99 ms | Max ms | Failed writes |
|---|---|---|---|---|---|
| Idle | 15 s | 7.7 | 23.9 | 44 | 0 |
| Drain | 15.0 s | 10.6 | 52.9 | 140 | 0 |
| Moving back | 15 s | 5.7 | 26.1 | 50 | 0 |
| Drain | 9.3 s | 7.9 | 35.5 | 111 | 0 |
| Moving back | 15 s | 6.7 | 32.0 | 72 | 0 |
| Drain | 7.5 s | 7.1 | 48.3 | 97 | 0 |
| Moving back | 10 s | 5.9 | 21.7 | 44 | 0 |
| Split to 8 shards | 5.0 s | 6.3 | 62.5 | 217 | 0 |

The run showed that deleting a replica can take longer than the controller's 2 s retry, and the repeated request was logged as a failure. It now joins the running deletion.
