# limits-1: one index creation stopped every node

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** A `pattern_replace` with the JavaScript expression for emoji, `"\ud83d[\ude00-\ude4f]"`, got a 200. Then each leader
of the new shard exited in turn, and again after every restart.

**Cause.** The request's tree was validated, but UTF-8 was stored, in which each unpaired surrogate is `?`. `?[?-?]` does not
compile, and `IndexSchema.of` threw on the event loop, where every job reads the settings.

**Fix.**

- `DefinitionValidator` serializes settings and mappings, refuses unpaired surrogates, reads the text back and validates the result.
  That also catches a flattened setting name beyond the parser's limit, which a rollover could store.
- `IndexSchema.of` no longer throws for a stored definition. One that cannot be built has its settings, no fields and a defect. Its
  shards apply their logs and fences, and serve gets, deletes and feeds. Other writes and searches get a 400 with the cause. A
  rollover to such a definition fails, and a rollover from it repairs the index.

Storing the surrogates as JSON escapes was considered and not built. Java matches by code point, so that pattern would be accepted
and match no emoji.

**Tests.** `StoredDefinitionTest` and `InvalidDefinitionTest`; each case fails without the fix. `InvalidIndexTest` searches and
deletes such an index. Three real nodes of 596f9e9 that had exited on it started with the fix, deleted it, and repaired another index by a
rollover. That run showed a gap in the first fix: `_analyze` answered with the default analyzer. It and `stored_fields` now get the 400 too.

**Cost.** A new refusal. Each mapping change, including a dynamic field, parses the mappings' text once more.
