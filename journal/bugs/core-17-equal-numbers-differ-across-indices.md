# core-17: `collapse` and `cardinality` counted one number twice across a `long` and a `float` index

**Found by** a model tester of the core, on real processes of release 0.2.0.

**Cause.** The merge compared collapse keys as JSON nodes, and `cardinality` hashed the bits of a double.

**Fix.** Both treat a whole double as the equal long. The search of a group no longer rounds the key of another index to its own type.
All nodes of one search must hash alike, so the coordinator selects the new hash in `InternalOptions`. Changing it on each node would have doubled
the counts of every `float` field during a rolling upgrade.

**Test.** `StorefrontIT.wholeNumberIsOneValueInALongAndAFloatField` fails without the fix.

**Cost.** For `cardinality`, it holds from feature level 2, and the coordinator parses the search twice.
