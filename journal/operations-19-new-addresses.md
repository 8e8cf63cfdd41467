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

## Cost and limit

None beyond the admission. Two moved nodes learn each other's address from the metadata leader. If all metadata voters move at once,
their `seeds` must name their new addresses.

`all_voters_move_without_seeds.py` shows the remaining case, and is an expected failure.
