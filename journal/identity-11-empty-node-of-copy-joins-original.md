# identity-11: empty node of copy joins original

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A copy of a cluster includes an empty node: it joins the original, whose nodes exit. Release 0.2.0 does not have it.
- **Cause.** [The findings](findings/later-fixes-copies.md) have one that was read in the code.
- **Test.** `operations/empty_node_of_copy_joins_original.py` is an expected failure.
