# guards-6: synonyms of many indices exhausted the heap

Found by a model tester of the guards, on real processes.

- **Symptom.** 28 indices with 32 KB of synonyms each ended a node with a heap of 384 MiB.
- **Cause.** Lucene's `SynonymMap` stores the synonyms of each word, so a rule of n words took n² entries. Every schema compiled
  its rules once for each analyzer and kept them, whether or not any text was analysed. The budgets counted only the JSON.
- **Fix.** `SynonymMapBuilder` stores a rule's words once, and `SynonymOutputs` lists a word's synonyms at the lookup, for Lucene's
  unchanged filters. `Synonyms` compiles at the first use and keeps the result behind a soft reference. `DeferredSynonymFilter` holds it
  only during one value, because an analyzer caches its streams for each thread. A node starts without compiling anything.
- **Tests.** `SynonymsTest.memoryOfARuleIsLinearInItsWords` (902 MB allocated before, under 16 MB now), and the script.
  `tokensEqualThoseOfLucenesOwnMap` compares all attributes for 16,000 random texts and rules. By hand, a node with 384 MiB analysed text with
  350 analyzers of 28,000 words each, and then restarted.
- **Cost.** The first analysis after a start, an update or a collection waits: about 0.13 s for 28,000 words. Each value allocates a filter.
  If the rules in constant use exceed the heap, they are compiled repeatedly. A stored rule that is invalid, which validation prevents, is skipped as under `lenient`
  instead of making the index unusable.

| Option | Why it was not chosen |
|---|---|
| Refuse pairs beyond a budget for the cluster | It adds a refusal, and a node that holds such settings still cannot start. |
| A cache with a fixed size | It would compile for each value as soon as the working set exceeds it, although the heap has room. |
| Soft references without the linear form | The script's 144 filters would not fit at once. |
