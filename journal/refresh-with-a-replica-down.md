# Refresh while a replica is down

## Problem

On a three-node cluster with one node killed, `PUT ...?refresh=true` took 5.1 s, `refresh=wait_for` 5.5 s and
`_refresh` 5.1 s. Every refresh waited a whole `index.search.max_staleness` for the missing replica, however
long it had been dead. With three nodes nothing replaces that replica, so an application that reads its own
writes stayed that slow until the node returned.

## Options

| Option | Verdict |
|---|---|
| Skip nodes that the metadata group considers down | Wrong: a node can be cut off from the metadata leader and still renew its lease with the shard's leader. |
| Skip a node that refuses connections | Wrong: a firewall can refuse the coordinator while the node serves other clients. |
| Read the leader's published follower status | Wrong: it is up to one tick old, and a lease can be renewed in that tick. |
| Ask the leader, on its loop and after the refresh is logged, how long ago each member last requested a ReadIndex | Chosen. |

A lease counts from the ReadIndex request, so it ends no later than the staleness bound after the leader received
that request. Requests to earlier leaders precede this leader's election, which therefore stands in for them. Any
later request covers the logged refresh. The cost is one clock read for each ReadIndex request of a follower.

`wait_for` logs nothing, so it cannot skip a replica: with a long refresh interval that replica could renew its
lease on an old view. It becomes an immediate refresh as soon as a member's lease has expired.
