# limits-27: health was green while half of the searches without an index were refused

Found by a model tester of the last fix of [J18](J18-health-misses-failed-searches.md).

- **Cause.** The refusals counted once, but were compared with the sum over all indices, in which a search of several counts several times.
- **Fix.** Each successful search also counts once beside those refusals.
- **Test.** `HealthTest.searchOfSeveralIndicesCountsOnceAgainstRefusalsOfUnknownIndices`.
- **Cost.** One more counter per search. During an upgrade, the searches that 0.2.0 coordinates are not in that ratio.
