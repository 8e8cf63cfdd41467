# clients-9: action lines became documents

- **Found by** a model tester of the clients and connectors. With a damaged first line, 99 action lines were loaded as documents.
- **Cause.** The first line that parsed decided the kind of file, and that was a document.
- **Fix.** The first pass stops at an action line in a file that does not start with one. That also covers a misspelt or missing first line.
- **Test.** `InputTest.refusesABulkFileWithoutItsFirstActionLine`.
- **Cost.** Such a file must be corrected before any row is loaded.
