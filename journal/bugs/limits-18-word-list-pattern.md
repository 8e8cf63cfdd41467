# limits-18: a pattern that lists thousands of words failed on ordinary text

**Found by** a model tester of upgrades: an index of 0.1.0 with 12,000 alternatives refused text writes and `match` after the upgrade.

**Wrong guess.** The upgrade and the [new limits on patterns](limits-10-pattern-depth.md) were suspected. On real processes, 0.1.0 refuses the
`match` too. It accepts the write, but silently indexes none of the text. 0.2.0 refuses both. With 1,500 words, the write is already refused.

**Cause.** Java tries alternatives one by one, so a list reads each character once for every word. `MeteredText` allows 1,000 reads.

**Fix.** `WordLists` rewrites 64 or more consecutive literal alternatives into a trie. It reorders only words that cannot match at one position,
under any flags, so the matches stay equal. A limit that grows with the pattern was rejected without building it: each long
document would then block its shard, instead of being refused.

**Tests.** `MeteredPatternTest.longWordListStaysWithinTheReadLimit` fails without the fix. `randomWordListsMatchAsWithoutATrie` compares 1,200
random lists with Java's own matches. `word_list_pattern_refuses_text.py` covers the upgrade.

**Cost and limits.** Text that 0.1.0 did not index needs a rollover, and so does text that a replica of 0.2.0 receives during a rolling upgrade.
A list in which most words have a group, class or quantifier stays subject to the documented limit.
