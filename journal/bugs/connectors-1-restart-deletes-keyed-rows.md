# connectors-1: `--restart` deleted the documents of keyed rows

Found by a tester, which is a model, with `load/restart_deletes_documents_of_keyed_rows.py`.

After a change of type, `--restart` left 1 of 99 documents. A replacing load sent `index` instead of `create` under the row's own key, got a 422, and deleted the
document of each rejected row. That deletion existed so that a corrected row would not become a second document.

The loader now deletes nothing by itself. A rejected row whose derived id still has a document is left out of the file of rejected rows, and its message names that document.
Writing the derived id into that file was the alternative, but a CSV file would gain a column and change its kind. Keyed rows keep their action (connectors-6).

The tests are `LoadRepeatIT.aRestartAfterAChangeOfTypeKeepsTheDocumentsOfKeyedRows` and `LoadIdentityIT.aRestartWithAnotherDateFormatReplacesTheDocuments`.
It costs one `_mget` for each batch of a restart that has rejections, and a misread document stays until the user corrects it.
