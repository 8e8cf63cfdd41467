# clients-17: The JavaScript hook replaces the key of a child client

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 17 of [its findings](findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `clients/javascript_hook_replaces_key_of_child_client.py`.
