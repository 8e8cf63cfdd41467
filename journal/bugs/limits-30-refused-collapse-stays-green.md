# limits-30: refused searches with `collapse` leave health green

Found by a model tester of the fixes for limits; see [its findings](../findings/final-fixes-limits.md). **Open.**

- **Symptom.** 24 of 25 searches got 429 for lack of memory, and health had no problem.
- **Cause.** `CollapseExpansion` runs a search for each group, and `SearchOutcomes` counts each as a success.
- **Fix.** None was tried.
- **Test.** `health/refused_collapsed_searches_stay_green.py` is expected to fail.
