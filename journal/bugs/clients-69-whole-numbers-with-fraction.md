# clients-69: `load` indexed the cell 42 as the term `42.0`

- **Found by** a model tester of the second fix of [clients-59](clients-59-load-truncates-under-template.md), which caused it.
- **Cause.** Whole values got a fraction under any template that could tell them apart, also one that indexes their spelling.
- **Fix.** They get it only where they would select an integer type, and the template for `double` is numeric, without `copy_to` or `fields`.
- **Test.** `InputTest.aWholeNumberGetsNoFractionIfItIsIndexedAsText` and `load_indexes_whole_numbers_with_fraction.py`.
- **Cost.** Under the other templates, clients-59 remained until [clients-82](clients-82-load-truncates-copy-to-target.md).
- **Planted again.** The Java test fails with the fix disabled.
