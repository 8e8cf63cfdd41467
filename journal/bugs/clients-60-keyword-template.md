# clients-60: under a keyword template, `load` stored 1.10 as 1.1

- **Found by** a model tester of the fix of clients-59, which caused it.
- **Cause.** A field that `load` mapped by its template skipped the check for a text template.
- **Fix.** That version of the fix is undone.
- **Test.** `InputTest.fractionsStayAsWrittenUnderAKeywordTemplate` and `load_converts_cells_under_keyword_template.py`.
- **Cost.** None.
- **Planted again.** The Java test fails with the fix disabled.
