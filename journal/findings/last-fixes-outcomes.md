# Last findings: the fixes of outcomes

A model tested commit 51ff2423 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

core-33: alias rollback between the two requests of a dual write, then a second switch: the retry writes again (stale AliasFilter).
core-34: over 8 aliases leave one index: dual writes get 201 and are dropped (MAX_FORMER_ALIAS_COUNT).
core-35: core-30 remains for the active generation (storeBatch keeps `first` as base although the pending generation refuses its document).
