# core-28: the boosts of a field that was listed twice multiplied

Found by a model tester of the core, on real processes.

## Symptom

`"fields": ["title^2", "title^2", "brand^3"]` ranked the title above the brand, unlike OpenSearch 3.5.

## Cause

`MatchCompiler.resolveFields` multiplied the boosts of identical patterns like those of different ones.

## Fix

A repeated pattern has its last boost.

## Test

Both cases of `RankingTest.repeatedFieldHasItsLastBoost` fail without the fix. `search/repeated_field_multiplies_boosts.py` is the first
case.

## Cost and limits

Such queries get other scores.
