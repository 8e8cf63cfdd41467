# cluster-9: an empty node joined another cluster that answered at one of its seeds

Found by a new fault of the simulator. A model tester of cluster formation showed it on real processes.

## Symptom

Another cluster with the default name had taken the name and address of a lost seed. A wiped node joined it, answered 404 for saved
documents, and acknowledged writes that its own cluster never saw.

## Cause

An empty node adopted the first state that any seed returned.

## Fix

`SeedPoller` waits for all seeds, and chooses the cluster that most of them belong to. In a tie it chooses the one that lists this node;
otherwise it logs an error and keeps asking.

That fix missed the bootstrap request, which still adopted the first answer, even if it then failed. It now applies the same selection
once every seed has answered, and gets a 409 in a tie.

## Test

Three cases of `SeedPollerTest` fail without the first fix, and four without that of the bootstrap.
`identity/empty_node_joins_foreign_seed.py` is the first case.

## Cost and limits

A seed that hangs delays a join by up to 4 s. If only the foreign seed answers, nothing distinguishes it from the right one; different
cluster names prevent that.

## Second fix: a configured UUID

Every ranking was a guess, so `SeedPoller` and `Rejoiner` are deleted. `JoinPolicy` lets a node without a state join the cluster in `cluster-uuid`. Without that setting it accepts only
a bootstrap's announcement, or a state that registers its random disk id. The latter covers a voter that missed the announcement, and a damaged `cluster-state`.

| Rejected on paper | Why |
|---|---|
| The operator chooses the UUID before the bootstrap | A second bootstrap of wiped seeds would form another cluster with the same UUID, which the remaining nodes would admit. |
| Remember the UUID in the runtime directory | A reboot or a replaced machine loses it, and a node that is wiped to form a new cluster would keep it. |
| A bootstrap announces to every node that polls it | A wiped node would again join whoever bootstraps at a seed's address. |
| Register all seeds in version 0 | Concurrent bootstraps with different seeds would create different states under one UUID. |

The cost is one more setting. A node that is no seed and started before the bootstrap needs a restart, which `cluster up` does from the sixth node on. A wiped node of 0.3.0 whose other seeds are all gone cannot rejoin through upgraded nodes, which no longer answer `metadata.rejoin`.

`JoinTest` replaces `SeedPollerTest` and `RejoinTest`. The simulator's foreign node now also takes an address while a member is empty.
