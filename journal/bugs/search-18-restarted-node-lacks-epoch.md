# search-18: a restarted node scored without the epoch

Epochs are not stored. A new process asked the others for them once, and only before a search that was sorted by score. A point in time,
scored `top_hits`, and every search after a failed attempt used the node's own statistics until a publisher's next offer, up to 5 s later.

| Option | Outcome |
|---|---|
| Name the epoch in the cluster state | Not built. After a full stop, searches would wait for a collection that reads every term. |
| Refine the test for requests that use scores | Not built. Inner hits, `top_hits` and `collapse` each score on their own. |
| **Repeat the request until it is conclusive, and make every search wait** | Built as `EpochRecovery`. It starts with the node's first cluster state. |

An answer is conclusive if its node has completed its own recovery, or if a majority of the live nodes has answered within a second.
The first version required all of them, and four existing tests showed that one paused node then blocked a new cluster's searches.
So a restart of a majority that reaches none of the others counts as a full stop. `StatisticsEpochTest` has the point in time and the failed request.
