# core-74: an isolated node searched under the former mappings

A model tester cut a follower off, and changed a `search_analyzer`. That node answered 200 without the hit for 2.5 s after `PUT _mapping` had returned,
and with `max_staleness` of 40 s for 33 s after a rollover had completed.

Both awaited the search leases only for synonyms or a lower bound, on the assumption that nothing else in a definition changes matches.

A requested change of mappings now awaits them too. The metadata group's state machine decides that, so it needs feature level 4. A rollover that
changes mappings or analysis awaits them at every level. Telling harmful changes from harmless ones was rejected: a new field changes matches too.

The test is `StalenessChangeTest.changeOfMappingsCompletesAfterTheFormerLeases`. The cost is one refresh for each `PUT _mapping`, and a wait of up to
`max_staleness` directly after a node has failed.
