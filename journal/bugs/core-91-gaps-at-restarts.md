# core-91, core-94, core-95: clock jumps at restarts

A model tester found all three on real processes, with libfaketime.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| core-91 | One running clock stepped two days ahead, and a second node restarted with that time. It deleted 17 of 60 live documents. | A starting node adopted only reported jumps. Its own clock had just made the wrong time a majority's, so no peer had one yet. | A report says whether its time continues the last agreed one. A start that is over 20 s beyond such a time is a jump. |
| core-94 | With one slow clock, a full restart left nodes with right clocks delaying expiry by a day. | The slow node's first comparison was a tie, so the majority's correction counted as a jump, which the last node adopted. | Only a comparison in which a majority agrees ends the exemption of a start. |
| core-95 | After a rolling restart, the correction of a jump left a delay of 13 to 18 s. | `time-before-jump` lags by the time since its write, and each restart passed the lag on. | A restarted node replaces that time by that of a peer which kept running. |

Adopting every lower time of a peer was rejected on paper, because one slow clock would then stop expiry at each restart, as in core-94.
The longer exemption cannot expire anything early: it needs a wall clock that never stepped, and expiry never passes the leader's own wall clock.

The tests are in `CommonClockStepTest`, and the scripts in `clocks/`. The cost: a restart of a majority with fast clocks beside one running node now needs a confirmation or a correction.
After a stop of all nodes during a jump, no process has measured the stop, so a corrected jump still needs a confirmation.

## core-95 after a stop of all nodes

Still open, and shown by `clocks/corrected_jump_outlasts_full_stop.py`. It deletes nothing early: expiry is late by the length of the stop, and health names the confirmation.

The first start finds the stored time `C` and a wall clock `C + d`. A stop of `d` with corrected clocks leaves the same files and clocks as a stop of one second with clocks that are still `d` ahead.
The first needs no delay, and the second needs one of `d`.

| Option, on paper | Defect |
|---|---|
| Store the wall clock too, and trust it if it went back during the stop | A correction from two days ahead to one day ahead deletes a day's live documents. |
| Store the size of the jump, and end the delay when the clock steps back by that size | Misses the usual procedure, a correction during the stop, and accepts a second jump during it. |

Both would replace a delay that one request ends by a possible loss, on clocks that are known to be wrong.
