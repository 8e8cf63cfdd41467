# T3: the simulator lacked the faults behind several bugs

Found by [reviews of its changes](../test-changes.md), and by the bugs that testers then found on real processes.

## Fix

Each new action was run against a planted bug. For those runs, it was enabled in half or more of the seeds.

| Action | Planted bug | Failed seeds |
|---|---|---|
| `delayed-metadata`, with `delete-consumer` | The metadata leader applies a superseded command. | 2 of 50 |
| `delete-consumer` | A shard ignores a smaller set of consumers. | 12 of 50 |
| `restored-sink` | A cursor below the trim floor is not refused. | 9 of 50 |
| `restored-sink` | An idle shard never queries its sink. | **0 of 50.** Each run ends with a write to every document, which probably hides it. `PushDeliveryTest` counts those queries. |
| `shrink` | One of two voters is not restored after a wipe. | 4 of 150 |
| `foreign-node` | `IdentityAdmission` ignores the cluster UUID. | 12 of 100 |
| `duplicate-node` | It admits every process of the cluster. | 3 of 100 |

After a failed fsync, half of the nodes with a failed replica now keep running. They are restarted only if its group has no leader.

Peers are admitted in the handshake of `NettyTransport`, which the simulator replaces. `AdmittingTransport` therefore models that handshake
around the production `IdentityAdmission`. A mistake in the real handshake, tunnels or address selection stays out of reach.

## What it found

The first `foreign-node` failed 2 of 40 seeds. In seed 187, a new node joined the foreign cluster, which answered at a seed's address, and
gave 404 for the index. Seed 197, in which a node found no metadata leader, was not traced. The action now waits until no node is empty,
so it no longer covers that case, which became [cluster-9](cluster-9-empty-node-joins-foreign-seed.md).

`shrink` reached a documented wait that the simulated operator did not override: the sole metadata voter reboots, and its only peer is wiped
(seeds 90 and 2620). `DiskOverride` now trusts that voter after three minutes without a leader. A second model traced seed 2620, and accepted the change.

## Still open

Which shards have trimmed a start time or a restored cursor is read from the product's own state. The events of the deleted consumer are not checked.
A review by a model added that a duplicate excuses every later loss of that name, so the simulator could not find cluster-8, and that a duplicate,
a foreign node or a shrink excludes later losses of a disk.
