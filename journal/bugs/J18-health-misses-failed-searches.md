# J18: health stayed green while searches failed

**Found by** the [design of health](../health.md), which left these searches out.

**Cause.** The error of a search of several indices did not say which index was unavailable, so it counted against none.

**Fix.** The error's cause names the indices that did not answer, and the failure counts against those.

**Test.** `HealthTest.failingSearchesOfSeveralIndicesAreNotGreen` was an expected failure, and passes.

**Searches that are refused before parsing** did not count either. A route now hears of such a 429, and the search routes count it against
the indices in the path. `HttpServerTest.shedsLargeBodiesButServesSmallOnesWhenTheBudgetIsFull` checks the listener, and
`refused_searches_leave_health_green.py` the health. Its first version used unfinished uploads, and got only 15 refusals in 100 searches.

**A refused search without an index in its path** still did not count. Counting it against every index was rejected on paper, because ten refusals would make an idle
index red. It now counts under the nil UUID, which 0.2.0 ignores, and lowers the status of all indices by its share of all searches.
The test is `HealthTest.refusedSearchesOfUnknownIndicesAreNotGreen`. The metrics by index still omit it, because its body may name any index.
