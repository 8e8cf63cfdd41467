# clients-15: Two relays keep fencing each other, or the second exits

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 15 of [its findings](findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `clients/two_relays_fence_each_other_indefinitely.py`.
