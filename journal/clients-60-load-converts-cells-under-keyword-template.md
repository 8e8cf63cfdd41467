# clients-60: load converts cells under keyword template

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** An index has dynamic templates for numbers and for keywords: `load` stores `1.10` in a keyword field as `1.1`.
- **Cause.** The fix of clients-59 selects the template for decimals first.
- **Fix.** None yet.
- **Test.** `clients/load_converts_cells_under_keyword_template.py` is expected to fail.
