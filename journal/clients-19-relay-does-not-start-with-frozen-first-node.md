# clients-19: One bad node stops the relay's start, or a load, although other URLs are healthy

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 19 of [its findings](findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `clients/relay_does_not_start_with_frozen_first_node.py`, `clients/load_retries_only_on_isolated_node.py`.
