# Black-box verification

## Problem

The other tests were written with the server's code in view, so they can share its misunderstandings.
`cedarline verify` was written from the promises and the docs, without reading the server or the
benchmark's checker. It has to judge tens of millions of writes, on documents that a dozen clients edit at
once, with thousands of outcomes that stay unknown.

## Options

Only the last was built; the others were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Search for a linearization of each document's history | Exponential in the concurrent and ambiguous writes, and a hot document collects hundreds of ambiguous ones. |
| Write everything to disk, then sort and join | Tens of gigabytes, and a violation shows only at the end. |
| Rounds of fresh documents, each checked and dropped | An ambiguous write can commit after its round has closed. No document lives through several splits and rollovers. |
| **One feed claims the order, and a model checks the claim** | Linear and online. A wrong claim cannot pass, because it must explain every response and agree with real time. |

Three details made it work in bounded memory:

- An operation can be judged once the feed delivers a write that started after it ended. Nothing waits for
  a quiet moment, which a hot document never has.
- A read that several versions explain, such as a 404, takes the earliest that real time permits. That
  constrains later reads least, so a valid history is never rejected.
- A consumer that is stopped for minutes costs one digest per document, not its backlog.

## Can it fail?

The unit tests hold 51 histories and responses, most with one planted violation. It was also run with
`--url` against three real nodes that were made to break a promise (1,000 documents, 1,000 writes a second):

| Damage | Result |
|---|---|
| None | Passed, with 10,413 writes. |
| `max_staleness` raised to 60 s and `refresh_interval` to 25 s during the run, and one node paused for 9 s | 62 violations, all `SEARCH_FRESH`. |
| All three disks rolled back to a copy taken 20 s earlier | 33,404 violations, among them 10,322 `DURABLE`, 4,661 `LINEARIZABLE`, 1,011 `FEEDS_AGREE` and 7 `SAME_ANSWER`. |
| A write from outside the run (`VerifyExistingClusterIT`) | `EXACTLY_ONCE`. |

No bug was planted in the server's code, since that would have meant reading it.

## What went wrong in the verifier

- The first version ran reshard, rollover and repair in turn. In the run with seed 2, the first reshard met
  a lost majority and was skipped, and then one repair took 263 s under load and faults. The run passed
  without a single split. Repairs now have their own thread, and a task that does not start is tried again.
- Confining the runs to 12 cores that other work also used cut the rate from about 24,000 to 5,000 writes a
  second, although the machine's load rose at the same time. Later runs were not confined.

## Campaign

Every local run is listed. The machine was a 32-core AMD EPYC virtual machine that other work kept at a load
of 30 to 110, so the rates say little about the server. The commit is the server's; the first five runs used
versions of the verifier that were committed a few minutes later. The 3-node runs from seed 2 on had 16 bulk
clients. The 5-node runs were limited to 3,000 items a second, with 0.5 or 1 s between faults.

| Commit | Seed | Nodes | Duration | Acknowledged writes | Faults | Reshards, rollovers, repairs | Result |
|---|---|---|---|---|---|---|---|
| 798dc03 | 1 | 3 | 60s | 242,860 | 3 | 1, 1, 1 | passed |
| 810a6bf | 2 | 3 | 300s | 7,358,235 | 13 | 0, 1, 1 | passed |
| b2b53f7 | 3 | 5 | 600s | 1,095,785 | 31 | 2, 8, 6 | passed |
| b2b53f7 | 11 | 3 | 270s | 1,338,678 | 7 | 1, 1, 1 | passed |
| b2b53f7 | 12 | 3 | 270s | 3,482,240 | 9 | 1, 3, 3 | passed |
| eaedeeb | 21 | 5 | 420s | 865,549 | 27 | 3, 6, 4 | passed |
| c363f8e | 13 | 3 | 270s | 2,732,229 | 12 | 2, 5, 3 | passed |
| c363f8e | 22 | 5 | 420s | 901,779 | 27 | 3, 7, 4 | passed |
| c363f8e | 14 | 3 | 270s | 2,268,367 | 10 | 2, 4, 2 | passed |
| 6f49993 | 15 | 3 | 330s | 6,185,398 | 9 | 2, 7, 3 | passed |
| 6f49993 | 23 | 5 | 420s | 974,060 | 38 | 3, 6, 4 | passed |
| 7bfbc29 | 16 | 3 | 330s | 8,002,428 | 10 | 2, 8, 3 | passed |
| 7bfbc29 | 24 | 5 | 420s | 954,950 | 43 | 3, 6, 4 | passed |
| 625fd7c | 17 | 3 | 270s | 8,333,928 | 8 | 2, 8, 4 | passed |
| 625fd7c | 18 | 3 | 165s | 6,147,442 | 3 | 2, 5, 3 | passed |
| Total | | | | 50,883,928 | 250 | 29, 76, 46 | |

Each of the 15 kinds of fault occurred 15 to 19 times. A fault that stops several processes counts once.

| Also checked | Count |
|---|---|
| Events, in four feeds | 207,091,906 |
| Ambiguous writes that a retry resolved | 362,150 |
| Ambiguous writes without a retry; of those, committed | 122,193; 59,688 |
| Refused writes without a retry | 64,197 |
| Documents read by get; searches | 2,184,411; 54,646 |

The verifier ran in a 2 GB heap. The runs span several commits, so the total is not a result for any one of
them. None had a power loss, a partition or clock skew, and the longest consumer outage missed a few million
events at most.

## Seen in the nodes' logs

None of these changed an answer in any run.

- After SIGCONT, a deposed leader warned that the sink was beyond the end of its shard (seed 2). The sink was
  right, and the replica was behind.
- SIGTERM under load logs a few `RejectedExecutionException` errors, still at 7bfbc29.
- Repair logged a warning with a stack trace for an ordinary change of leader (seed 2).

The three findings above are fixed.

## On separate machines

At 4d877ff, five nodes ran on five 4-core virtual machines, and `verify --url` with the queue on a sixth, for
540 s at up to 20,000 bulk items a second. The faults came from outside, in this order:

- power loss of one node, which dropped its unsynced writes and its restart marker;
- a two-way partition, a one-way partition, and a frozen node, 10 s each;
- 5% packet loss with jitter, reordering and duplication on all nodes;
- power loss of all five;
- clocks 20 minutes ahead on one node and behind on another;
- a rolling restart;
- two of the three metadata voters cut off for 25 s;
- a disk limited to 100 operations a second, a one-way partition in the other direction, and another power loss;
- a destroyed node, which returned with an empty disk over two minutes later.

It passed, with 7,943,363 acknowledged writes. While the two voters were cut off nothing was acknowledged,
because every bulk waited for the shards that had lost their own majority. That fault was therefore repeated by
hand on a new index of 8 shards. Creating an index failed. The six shards that kept a majority saved all their
580 of 800 documents, and the sink and a search each had exactly 580; the other two shards answered 503 or 504.

## Repeats after later fixes

Each run had its own 8-core virtual machine, with 3 or 5 nodes and all kinds of local fault.

| Commit | Seeds | Runs | Acknowledged writes | Faults | Violations |
|---|---|---|---|---|---|
| 0a4ff42 | 101 | 1 | 4,835,947 | 23 | 0 |
| 4d877ff | 200, 202, 203, 214 to 217 | 7 | 36,718,258 | 162 | 0 |
| f518ca5 | 400 to 403, 409 to 417 | 13 | 69,934,971 | 278 | 0 |
| f518ca5 | 500, with 1 million documents; only kills and pauses, of nodes and the queue | 1 | 4,183,093 | 25 | 0 |
| 71282f5 | 600 to 603, 609 to 617, 636 | 14 | 57,222,256 | 241 | 0 |
