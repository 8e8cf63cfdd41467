# clients-21: opensearch-java cannot parse `_tasks`

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 21 of [its findings](findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `clients/official_java_client_cannot_parse_tasks.py`.
