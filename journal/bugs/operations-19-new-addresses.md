# operations-19: two voters restart at new addresses, and the cluster never recovers

Found by a model tester of the operator's tools.

## Symptom

Two of three metadata voters are no seeds, and restart at new addresses. All nodes run, but there is no metadata leader.

## Cause

An address changed only through a committed heartbeat, which needs the votes that went to the old addresses.

## Fix

The handshake carries the sender's published address. Once the sender is [admitted](operations-2-copied-disk.md), that address is among
those that [`PeerConnector` tries](operations-8-stale-seed-address.md).

## Test

`IdentityAdmissionTest.addressFromAHandshakeReplacesOneThatFails`.

## The remainder: all voters move

Two moved nodes learned each other's address only from the metadata leader, so voters that all moved never met, although a fourth node had admitted each of them.

A node that fails to connect to a peer now asks one random connected node for that peer's addresses, at most once a second (`AddressFinder`). The answer is only one more address to try,
which the handshake verifies.

Tests: `IdentityAdmissionTest.addressThatOnlyAnotherNodeKnowsReplacesOneThatFails`, and `all_voters_move_without_seeds.py`.

## Cost and limit

One small request a second, from each node, for each peer that it cannot reach. If every node moves at once, nobody knows a valid address, so `seeds` must name one.
