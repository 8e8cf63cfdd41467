# search-23: fuzzy terms and phrase prefixes found too few hits

**Found by** a model that compared answers with OpenSearch 3.5.

**Symptom.** One phrase prefix had 325 hits against 21,768.

**Cause.** `max_expansions` applied once to all shards of a node, and terms of deleted documents counted.

**Fix.** [Each shard has its own expansions](../expansions-per-shard.md), among the terms of its live documents.

**Test.** `ShardExpansionTest`.

**Cost.** More CPU time for such searches; the design entry has the figures.
