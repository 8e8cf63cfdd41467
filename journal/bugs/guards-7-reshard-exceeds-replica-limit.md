# guards-7: `_reshard` accepted 3,072 replicas for one node

A model tester resharded three empty indices on one node to 1,024 shards each. Only the creation of an index checked the limit of 1,100.

`ReplicaLimit` now serves both commands, and counts the shards that running reshards have yet to create; otherwise three requests in a row would all
pass. A state machine's refusal must be equal in every release, so this needs feature level 4. The test is `ReplicaLimitTest`. The fix has no cost.
