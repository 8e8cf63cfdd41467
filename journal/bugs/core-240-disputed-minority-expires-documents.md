# core-240: a minority of fast clocks expires live documents after a staggered start

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: high effect (data loss), rare trigger (two wrong clocks and a full stop).
- Promise: H8, B1. The limit J1 needs a majority of the clocks; here three of five are right.
- Trigger: all five nodes stop. Two start with clocks two days ahead, together with one right node. The other two start 15 s later.
- Cause: `ClockJumpExchange.adoptJumps` marks a node as informed once a majority has *answered*, even if the answers dispute its time.
  `showsJump` ignores the right node, whose `isAgreed` is false after its restart. Two fast voters then satisfy `MajorityClock`.
  A fix could require `ClusterClock.isAgreed` for the node's time before expiry, as `readAgreedMillis` does for `now`.
- Script: `clocks/disputed_minority_expires_live_documents.py`
- `VIOLATION: 35 of 100 unexpired documents are deleted, although three of five clocks are right`
- Caused by a recent fix: no, by the code. It is a remainder of core-212, which 34e56f94 fixed only for a minority of answers.
