# core-240: a minority of fast clocks expires live documents after a staggered start

A model tester found it on real processes.

- Severity: high effect (data loss), rare trigger (two wrong clocks and a full stop).
- Promise: H8, B1. The limit J1 needs a majority of the clocks; here three of five are right.
- Trigger: all five nodes stop. Two start with clocks two days ahead, together with one right node. The other two start 15 s later.
- Cause: `ClockJumpExchange.adoptJumps` marks a node as informed once a majority has *answered*, even if the answers dispute its time.
  `showsJump` ignores the right node, whose `isAgreed` is false after its restart. Two fast voters then satisfy `MajorityClock`.
- Script: `clocks/disputed_minority_expires_live_documents.py`
- `VIOLATION: 35 of 100 unexpired documents are deleted, although three of five clocks are right`
- Caused by a recent fix: no, by the code. It is a remainder of core-212, which 34e56f94 fixed only for a minority of answers.

## Fix

Each comparison records the highest time that a majority of all nodes has reached, and expiry never passes it by over 10 s. While fewer than a
majority are fast, that time is not ahead, whichever nodes answer. It needs no new message, so it also holds beside nodes of 0.4.0.

| Option | Verdict |
|---|---|
| Require `ClusterClock.isAgreed` before any expiry | On paper: two nodes with one slow clock, or three clocks 15 s apart, would expire nothing after a restart. |
| Limit expiry to the time that a majority has reached (chosen) | Expiry continues on time in the script's case, and with two fast clocks of four. |

The same mistake was in three more places:

- A disputed node stayed informed when a peer later stepped to its time, and ignored that peer's jump. It now asks again.
- A disputed node counted as a confirmation of a peer's jump. `Report.isInformed` is now false beyond the limit.
- Nobody asked search nodes, which may be the only witnesses of a jump. They now report jumps and get confirmations, but have no vote.
  They no longer apply the sole node's rule to themselves, because their long stop would have spread as a jump.

## Tests

`ClockVoteTest` runs the real protocols for all 923 combinations of six faults on one to six nodes, with the exchange and, from two nodes, without it.
It failed for every size above one before the fix. `ClockQuorumTest` has the cases with documents, search nodes and health.

## Cost

- Asking again widens [core-222](core-222-slow-clock-corrected-before-majority.md). `correctionOfOneSlowClockDoesNotSpreadToAStartingNode` showed that:
  it stops two nodes within 500 ms of the formation, so the third had never compared clocks. A node now compares as soon as it learns of peers, and the test is unchanged.
- A search node's jump can delay expiry until a confirmation, as a data node's can. After a full stop, an absent search node delays the first expiry by 5 s.
- Expiry can begin 500 ms later after a start.
