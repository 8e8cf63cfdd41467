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
`operations/empty_node_joins_foreign_seed.py` is the first case.

## Cost and limits

A seed that hangs delays a join by up to 4 s. If only the foreign seed answers, nothing distinguishes it from the right one; different
cluster names prevent that.
