# clients-107: without its state, `load` doubles a link's second target although the first exists

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The search of clients-80 runs only for a link. It omits files that a checkpoint records, and those whose path differs in two names.
- **Status.** Open, and new since 0.2.0. No fix was attempted.
- **Rejected on paper.** Searching recorded files too would stop loads of unrelated files that share a row, although no state was lost.
- **Test.** `load_doubles_link_target_despite_first.py`, an expected failure.

**Outcome:** ended by [ids from content](../load-content-ids.md). The index has the record of each target's content, so links and the state directory play no part.
