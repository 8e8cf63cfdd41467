# writes-3: a bulk of 47 KB stopped all three nodes

**Found by** a model tester of writes, on real processes of 596f9e9.

**Symptom.** 20 updates of each of 48 documents of 400 KB, with a `pattern` analyzer, ended in an `OutOfMemoryError` on every node.

**Cause.** `AnalysisChecks` held the parsed tree of every version in an entry, on every shard, outside any budget, until the request ended.

**Fix.** It holds only the sources, and only until they are checked; results are keyed by SHA-256. The worker parses one source at a
time. The waiting sources of a node share a budget of 1/8 of the heap, beyond which a request's unlogged items on that shard get a 429.

**Test.** `WriteMemoryTest.sourcesThatWaitForAnalysisShareOneBudget`. Its first version sent a second bulk and failed on its own
count of versions; that bulk was removed.

**Cost.** A checked document is parsed once more and hashed twice. A large bulk of such updates can get 429s on an idle cluster.
