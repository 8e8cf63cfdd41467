# feed-10: a DELETE that timed out deleted the object that replaced its target

Found by a model tester (feed).

## Symptom

A node was cut off for 11 s, and `DELETE /orders` and `DELETE /_feed/pricing` through it got a 504. Both were repeated on another node
and created again. When the links recovered, the new index was gone with 100 saved writes, and so was the new consumer.

## Cause

The commands carried only a name. TCP delivered them after the partition, and `MetadataLeader.evaluate` accepted a submission of any
age within the last 2,048 commands.

## Fix

Each submission already carried its sender's state version. Now every `MetadataCommand` also lists its targets; the method is abstract,
so a new command cannot omit it. The leader keeps the version of the last command for each target (`TargetVersions`), and rejects a
submission with an older one as `request_superseded_exception`.

- Commands that changed nothing and commands that were rejected count too. The 404 of a deletion also says that the object is gone.
- Controllers and dynamic mappings have no targets, so they supersede nothing.
- A pattern counts as every name. Two commands that only read a target, such as two new aliases of one index, do not conflict.
- The table is in the leader's memory. A new leader, or one that evicts an entry, assumes that the unknown commands wrote every target.
- A coordinator resubmits with the newer state if the rejection came within 5 s. After a longer delay it answers 503: a client with
  a timeout of 10 s has by then continued elsewhere, while the coordinator waits for 30 s.

Options that were rejected on paper:

| Option | Why not |
|---|---|
| The object's UUID in each command | A creation has none to compare, and a pause and a resumption have the same one. |
| Versions in the cluster state | Needs tombstones and a new format, and holds only from feature level 2. |
| One version for all commands | n concurrent commands for different names need about n²/2 submissions. |
| A deadline in the submission | Depends on synchronized clocks. |

## Test

`DelayedCommandTest`: 10 of its 12 cases fail without the check; the other two show that unrelated and concurrent commands still
succeed. The case with a restarted leader also fails if a new leader assumes no earlier commands. `TargetVersionsTest` covers eviction.

## Cost and limits

No format changes. Concurrent commands for one object take further commits, and a delayed one can get a 503. The check needs a metadata
leader of this release. A coordinator of 0.2.0 does not resubmit, so during an upgrade it passes the 503 on.

The check starts when the coordinator submits.
[metadata-1](metadata-1-delayed-setting.md) extends the check to commands that read the latest state first, and
[metadata-2](metadata-2-identical-requests.md) exempts those that change nothing.

## Requests that wait before their submission

A request in the socket of a paused node got the state version of the node's resumption, so the check passed
(`paused_node_applies_abandoned_change.py`). The node cannot know the request's age, but the client's FIN waits directly behind it.
`HttpConnection` now polls the socket once more before any administrative change, after its authentication, and refuses the change
at the end of input. Detecting pauses instead was rejected: it misses a request that TCP delivers after a partition. The cost is 2 ms
for each change, and a 400 for a client that half-closes on purpose. Test: `HttpServerTest.refusesAChangeWhoseClientLeftBeforeTheServerReadIt`.

A creation that waited for a pending deletion was resubmitted as new. The wait now counts as its preparation. Test:
`PendingFenceTest.aCreationThatWaitedForADeletionDoesNotFollowALaterDeletion`.

A client that keeps its connection open has a request in progress, which may take effect at any time before its response.
