# J18: health stayed green while searches failed

**Found by** the [design of health](health.md), which left these searches out.

**Cause.** The error of a search of several indices did not say which index was unavailable, so it counted against none.

**Fix, in part.** The error's cause names the indices that did not answer, and the failure counts against those.

**Test.** `HealthTest.failingSearchesOfSeveralIndicesAreNotGreen` was an expected failure, and passes.

**Still open.** A request that the HTTP server refuses before it is parsed does not count. No fix was tried.
