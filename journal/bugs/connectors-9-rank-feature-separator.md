# connectors-9: `--decimal-separator` was ignored for a `rank_feature`

Found by a tester, which is a model, with `load/load_ignores_decimal_separator_of_rank_feature.py`.

`12.500` was sent as text and indexed as 12.5, because the type was missing from the numeric ones. It is now converted as a `float`, and an option that its column would ignore is refused.
The test is `ExactValuesTest.aRankFeatureIsANumber`. Such cells are now numbers in `_source`.
