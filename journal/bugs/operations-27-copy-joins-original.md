# operations-27: a copy of a cluster writes into the original

Found by a model tester of the operator's tools. The fix of [operations-8](operations-8-stale-seed-address.md) caused it.

- **Symptom.** The disks are copied to rehearse an upgrade, with new addresses and `seeds`. The first node of the copy joins the original, and its writes are committed there.
- **Cause.** A seed that did not answer was tried at its address in the copied cluster state.
- **Fix.** A start at another address than the directory's last one marks all stored addresses as inherited, in `metadata/runs`. Such an address neither replaces a seed's, nor is probed for a
  holder, until a process that publishes it is admitted.
- **Rejected on paper.** Never using a stored address for a seed would bring back operations-8. Keeping the mark only until the node has registered would let it fall back to a peer whose copy starts later.
- **Cost.** A node that moves while its `seeds` are outdated learns their addresses from [a connected peer](operations-19-new-addresses.md), not from its disk.
- **Limit.** As in 0.2.0, a node that is no seed is contacted at its stored address. A copy of such a cluster needs another `cluster-name`.
- **Tests.** `IdentityAdmissionTest.copyOfAClusterIgnoresTheStoredAddressesOfItsSeeds`, and `upgraded_copy_joins_original.py`.

## Nodes that are no seeds

`RegisteredAddresses` now withholds every inherited address from the transport. Such a peer gets an address when it connects, or when a connected node reports one that it has not itself inherited. The nodes of a copy all have the same marks, so none reports the original.

- **Rejected on paper.** Confirming the whole directory once a seed answers: two copies would confirm each other, and then contact the original. Marking only with `log/copied`: a volume snapshot or an empty node has no such record.
- **Cost.** A new or moved node asks one connected node every 500 ms for each unconfirmed peer. It needs a running seed, or a peer that connects to it.
- **Limit.** A copy whose `seeds` name a node of the original equals a node that has moved.
- **Tests.** `IdentityAdmissionTest.inheritedAddressOfANodeThatIsNoSeedIsUsedOnlyOnceASeedReportsIt`, and `copy_with_unseeded_node_joins_original.py`.

## Seeds that name the original

Still open, and shown by `identity/copy_with_original_seed_joins_it.py`. Its steps are also those of a move: stop a node, copy its directory, and start that at a new address with the cluster's seeds.
Only the operator's intention differs, so the system can only ask.

A review proposed to ask whenever `log/copied` exists. That was not built. Each moved node and each restored disk would wait for an operator instead of catching up, and a copy from a volume snapshot, or an empty
node with those seeds, has no such record and would still join. Another `cluster-name` for the copy keeps it apart in all these cases.
