# core-34: dual writes were dropped after many aliases had moved

Found by a model tester of outcomes, on real processes; see [its findings](../findings/last-fixes-outcomes.md).

- **Symptom.** Over eight aliases had left an index. A key was used on that index and then through such an alias: the second write got a 2xx, but was not applied.
- **Cause.** The 24-bit Bloom filter of [core-29](core-29-retry-after-second-alias.md) held at most eight aliases.
- **Fix.** The switch times of [core-33](core-33-retry-doubles-after-alias-rollback.md) replace the filter.
- **Rejected on paper.** Without the limit of eight, about one alias in eight is still omitted, to keep current names out of the filter.
- **Test.** `AliasSwitchTest.dualWritesReachTheNewIndexWhileManyAliasesMove` fails without the fix. `retries/dual_write_is_dropped_after_many_aliases_move.py` is the first case.
- **Cost and limits.** Those of core-33. One pair of names in 16 million has equal hashes, and keeps the bug.

## Outcome in 0.4.0

From feature level 3, names are compared by 64 bits; see [key-ambiguity.md](../key-ambiguity.md).
`AliasSwitchTest.namesWithEqualShortHashesAreDistinguished` uses a pair that collides in 24.
