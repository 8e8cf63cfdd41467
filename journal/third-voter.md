# A third voter for `number_of_replicas: 1`

## Problem

One replica is OpenSearch's default, and common libraries send it unasked. There it survives a stopped node, because the cluster
manager promotes the replica. Here it meant two voters, and a majority of two is both. On three nodes with three shards, killing one
node left two shards without a leader: health was red and `_count` got a 503. The controller could not help, since a
membership change needs the shard's majority.

## Options

| Option | Outcome |
|---|---|
| Refuse the value, or warn | The libraries stop working, or the outage stays. |
| The metadata group appoints the survivor | Writes are then acknowledged on one disk, and failover needs the metadata majority. The rules for [old disks](two-voters.md) need a second intact voter. |
| A witness with the log only | It cannot lead or supply a copy. With the leader dead and the other replica behind, it alone holds some acknowledged writes, so Raft needs a second catch-up path. Repair has no third value. |
| A witness with the log and the store, but no search index | Sound. Not built; the next section estimates its saving. |
| **A full third replica** | Chosen. |

## What a witness would save

`experiments/measure-replica-cost.py` loads 400,000 generated listings (68 words from a Zipf vocabulary, a keyword and a price) into
three shards of two replicas, and reads one node's CPU time by thread. It is one run on a busy shared machine, without searches.

| CPU seconds per 100,000 listings | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| Process, without the JIT compilers | 15.8 | 9.6 | 9.3 | 9.5 |
| `INDEXING` threads | 6.8 | 4.0 | 3.6 | 3.6 |

Lucene's merge threads are in the first row only, so the search index takes somewhat more than 38% of a replica's CPU time. On disk
it took 67 MB beside the store's 163 MB, or 29%, without the log. Calculated from those shares, in units of one replica:

| | Disk | CPU for writes | Resident search data | Searchable replicas with a node down |
|---|---|---|---|---|
| Two replicas | 2 | 2 | 2 | 0 |
| Two and a witness | 2.7 | At most 2.6 | 2 | 1 |
| Three replicas | 3 | 3 | 3 | 2 |

Most of the price is the third voter itself. A witness saves about a tenth of the disk and CPU time, and a third of the resident data,
for which it gives up a third of the replicas that can search.

It would also add a second kind of member. A witness must be able to win an election, but expiry searches the leader's index, and a
copy exports it. Repair uses a voter's search index to decide whether to believe its store. Refresh, rollover and replica selection
would each have to skip it, and the role would have to be logged and to survive splits and moves. Those paths would run only for
users who never chose the setting. Three full voters are the configuration that the fault tests already cover.

A witness is worth building if clusters turn out to be limited by resident memory and to have search capacity to spare.

## Details

- `VoterCounts` gives the target to creation, the controller, drains, health, metrics and the `_shards.total` of a refresh. Nothing is
  stored, so older indices need no migration.
- On two nodes the target stays two, and health is green, as a client that waits for green expects. A stopped node still counts as a
  node; otherwise an outage would remove the third voter. A draining one does not, so three nodes can still be drained to two,
  [on request](two-voters.md#a-drain-just-after-another-node-has-lost-its-disk).
- The setting reads back as 1, so a tool that compares settings finds no difference. A write still reports a total of 2 shards.
- Other even counts stay as they are: four voters already survive one stopped node.

## Evidence

Five of the six cases of `ThirdVoterTest` failed before the change. The index above, written by version 0.1.0, got its three missing
replicas within 22 s of the first join after the upgrade. With one node killed, health was yellow, `_count` returned 400,000, and
20 of 20 writes succeeded. Until health is green after an upgrade, such an index still needs both of its voters.
