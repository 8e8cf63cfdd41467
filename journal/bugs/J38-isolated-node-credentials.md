# J38: an isolated node served its own state to a deleted credential

Found by a review.

## Symptom

A node that missed the deletion of a credential answered it for health, metrics, tasks, statistics and `local=true`.

## Cause

These requests reach no shard, so no fence told the node about the deletion.

## Fix

Confirmation is now the default for a stored credential: a node without the metadata lease asks the leader, or a shard of any index, and
otherwise answers 503. Only routes that declare it are exempt: gets, searches and feed reads, which check fences themselves, and health and
metrics.

## Failed attempts and rejected options

The first version also refused health and metrics. That breaks the promise that they answer without a quorum: the documented Prometheus
set-up has a stored key, so `CedarlineNoQuorum` would have lost its data when the quorum was lost. An isolated node has the same state
whether or not the key was deleted, so no implementation keeps both promises. Monitoring was preferred.

## Test

`StaleNodeTest.confirmsItsCredentialsByAShardOnlyIfNoneHasChanged`, `FenceIT.isolatedNodeServesItsOwnStateOnlyToAConfiguredKey`.
`security/isolated_node_accepts_deleted_user.py` remains an expected failure for health.

## Cost and limits

On an isolated node, the console, `_cat` and `_tasks` need a key from `api-keys.txt`.

## After 0.3.0

The choice between all and nothing was false. If the confirmation fails or takes over a second, health now has only its status and counts, and
the metrics only the three gauges of the quorum. The rest is a limit: the node cannot learn of the deletion.

The first version chose between two handlers before the request ran. A `wait_for_status=green` that began without a quorum then answered green,
without its indices, and with the problem that the node reaches no leader. Repeating the request after the wait would have doubled its timeout.
The handler now asks for the confirmation once it has its result (`FenceIT.healthThatWaitsForTheQuorumHasDetailsForAStoredKey`).

## After 0.4.0

A model's review noted that the labels of those gauges name the indices. An unconfirmed credential now gets only the series of the metadata group. A node cannot confirm a credential only while it reaches no metadata leader,
so `CedarlineNoQuorum` still fires, for `_metadata`, if no node has one. Summing the indices under one label was rejected on paper: a single isolated node would raise that alert for a healthy cluster.
`FenceIT.isolatedNodeServesItsOwnStateOnlyToAConfiguredKey` checks it. The cost: during an outage, only a key from `api-keys.txt` shows which indices are affected.

`security/isolated_node_answers_health_to_deleted_user.py` shows the remainder, and is expected to fail.
