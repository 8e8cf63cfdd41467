# core-25: one large entry on a slow link causes elections

Found by a model tester of the area `core`. On links of 100 Mbit/s, a bulk with 150 updates of one 50 KB document caused 72 elections,
and its items got 504.

**Cause.** An entry is one message, and the heartbeats of all groups share its connection. The transfer outlasted the election timeout.

**Fix.** If an active follower has been silent for two ticks, its leader also sends a keep-alive on the control lane, and gets the
response there. It is an append that every log accepts, so it may overtake entries, and 0.2.0 understands it. Keep-alives end once the
follower has stored nothing for ten election timeouts. A leader whose entries never arrive thus still steps down.

| Rejected on paper | Why |
|---|---|
| Send every heartbeat on another lane | A heartbeat names the last entry sent. One that overtakes it is rejected, and the entry is sent again. |
| Smaller entries | One large document has the same effect. |

**Tests.** `SlowLinkTest` and `replication/large_entry_on_slow_link_causes_elections.py`.

**Cost and limits.** If only the replication connections of a leader fail, its replacement takes 5.5 s instead of 0.5 s. One message that
needs over 5 s still causes an election. Writes of other groups still wait behind the transfer.

## The second fix

Only the receiver can tell a slow link from a dead one, so the limit moved there. The leader sends keep-alives without a limit. The follower
ignores them once no append has come for 5 s and the transport has read no bytes on that lane for 3 s. Level 2 keeps the leader's limit.

| Rejected on paper | Why |
|---|---|
| A limit that grows with the bytes in flight | It guesses the link's speed, and other groups on the connection do not know those bytes. |
| The sender's progress on its socket | Kernel buffers hide several seconds at 1 MB/s. |

`replication/large_entry_on_slowest_link_causes_elections.py` passes at 8 Mbit/s, and `SlowLinkTest` has a transfer of 9 s. Writes of other groups still wait behind the transfer.
