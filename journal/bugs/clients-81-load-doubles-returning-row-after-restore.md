# clients-81: after a restore, `load` doubled a returning row with reordered columns

- **Found by** a model tester of the clients. See [its findings](../findings/last-fixes-clients.md).
- **Cause.** Only a file's first load into an index read the id logs of other indices, and it recorded only the rows that the file then had.
- **Fix.** Each restart reads them too.
- **Test.** `LoadIdentityIT.aRowThatOneLoadLacksKeepsItsIdInACopyOfItsIndex` and `load_doubles_returning_row_after_restore.py`.
- **Cost.** For a restart, one pass and its heap for each of the file's three latest other indices.
