# clients-50: load doubles linked file in restored index

Found by a model tester, on real processes.

- **Symptom.** A file without ids was renamed, or is behind a moved link, and its index is restored: a further load doubles its rows.
- **Cause.** The path from which a file's ids come was only in the checkpoints of the index's former UUID.
- **Fix.** `IdPathLookup` takes it from the checkpoints of other indices, if this index has a row with such an id.
- **Test.** `LoadIdentityIT.aRenamedFileKeepsItsIdsOnlyInACopyOfItsIndex` and `load_doubles_linked_file_in_restored_index.py`.
- **Cost.** A load of new content without ids reads the checkpoints of all indices, and the file once more for each other path that they suggest.
