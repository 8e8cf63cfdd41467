# Recoveries of 100 seconds

## Problem

In [a verification campaign](verification.md#campaign-at-97ec810), green came 95 to 105 s after three wipes and one rolling restart.
All new figures below are from a shared 32-core machine at a load of 40 to 90, in single runs of `verify --seed 9081`.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| A timeout: staged files stay for 90 s, and sessions and backoffs last 60 s | The campaign's 18 wipes took from 22 to 114 s, and longer as the shards and writes grew. A reproduction's log shows copies without a pause. |
| Chunks queue behind repairs in the background pool | The wait for a thread was 6% of a transfer on its target. With a separate pool for copies, a round trip still took 30 to 50 ms. |

## Causes

**A copy had one request in flight.** On a saturated node, a round trip through the transport, the control loop and the pool took
38 ms. A mean copy of 33 MB in 41 files made 71 of them: 0.9 s for the export, 2.7 s for round trips, 0.2 s of waiting for a thread and
1.1 s of writing. Two such copies at a time move about 14 MB/s, against a `copy-rate` of 100.

**A short restart could need copies too.** The verifier keeps 1 MB of history, so with current consumers a checkpoint let the log be
trimmed almost to its end. A node that was down at that moment had to copy its shards. Four rolling restarts of two shards made three
such copies. That this was also the campaign's case is inferred: its nodes' full logs were not kept.

**The metadata group came last.** In one log it had two voters for 24 s, until all 16 shards were copied. Its own copy took 0.1 s. It
now goes first.

## A window of requests

| Option | Outcome |
|---|---|
| More copies at a time | Not built. Large copies are bound by the rate, and each would finish later. |
| Larger chunks | Not built. More than half of the round trips were due to the number of files. |
| A fixed window | Not built. At a low `copy-rate`, requests would queue at the source beyond their timeout. |
| **A window that grows with timely responses** | Chosen. The messages are unchanged. |

| | Before | After |
|---|---|---|
| Mean transfer, in runs at different times | 4.0 s for 33 MB | 1.4 s for 36 MB |
| From the start of a wiped node to green with 16 shards, in those runs | 77 s | 43 s |
| The same, in two simultaneous runs | 73 s | 61 s |

The simultaneous pair is the fairer comparison, and its gain is small. Each pair of copies still waits for its export, its
installation and up to 2 s of reports and promotion, all of which compete for the saturated cores.

## Trimming one checkpoint later

A replica now trims only up to its previous checkpoint, at the cost of 30 s of log. A full disk ends that delay. Keeping the log for
an absent follower on the leader alone would not do: in a rolling restart the next leader has already trimmed its own.
The same command then made 11 rolling restarts without a copy of those shards, though the machine was less busy and restarts were shorter.
