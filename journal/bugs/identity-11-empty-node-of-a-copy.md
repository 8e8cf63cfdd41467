# identity-11: an empty node of a copied cluster joins the original

Found by a model tester of the fix of [operations-27](operations-27-copy-joins-original.md). The fix of [operations-8](operations-8-stale-seed-address.md) caused it.

- **Symptom.** One node of a copy starts empty while another is still down. A node of the original exits with 70.
- **Cause.** Addresses were marked as inherited only at the start of a moved disk. The empty node fetched the original's addresses later, and tried them for a seed.
- **Fix.** A node whose registry names no cluster also marks the addresses of its first state, before it lists an address or admits a peer. That includes a copy that
  has already run 0.2.0 at its new address. The marks are stored with the cluster's UUID, so a crash before that only repeats them. The first attempt worked.
- **Rejected on paper.** Passing the marks in the handshake is more exact, but a peer of 0.2.0 has none.
- **Cost.** A new or just upgraded node with an outdated seed finds that seed by its handshake or through a connected peer, not in the cluster state.
- **Tests.** `emptyNodeOfACopyIgnoresTheAddressesInItsFirstState` and `copyWithoutARegistryIgnoresTheStoredAddressesOfItsSeeds` in `IdentityAdmissionTest`
  fail without the fix. `empty_node_of_copy_joins_original.py` passes.
