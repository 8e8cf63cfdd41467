# history-3: a saved write's retry got a 400 or 404 during an alias switch

- **Found by** a model tester of the area `history`, on real processes. An alias moved in two requests, and a keyed retry arrived between them.
- **Cause.** `WriteTargetResolver` failed before `FormerOutcomeFinder` ran, although the name's write history listed the index with the outcome.
- **Fix.** If a name with former write indices does not resolve, the resolver returns a target that carries the error. The usual lookup runs, and
  only writes without an outcome get the error. While the change's fence is pending, an earlier attempt can still commit, so a keyed write
  without an outcome gets a 503. The history comes from the state in which the name failed: a later state may no longer list the index.
- **Test.** `AliasSwitchTest.retriesGetTheirOriginalResultsWhileTheAliasHasNoWriteIndex` fails without the fix.
  `retries/retry_of_saved_write_gets_4xx_during_alias_switch.py` passes. No test covers the 503.
- **Cost.** Such a refusal takes one read per former index, and is a 503 if that shard is unavailable. No format changes; a coordinator of 0.2.0 answers as before.
- **Wrong guess.** The first draft gave the 503 to keyless writes too. They have no earlier attempt, so they keep the 400 or 404.
