# clients-172: `load --append` doubles a CSV row whose document has an empty string

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A document has `"note": ""`, and a CSV export of it is appended. The load exits with 0, and makes a second document.
- **Cause**, read in the code. `ValueHashes.addValue` hashes `""`, which CSV cannot express. The comparison that ignores it now covers only legacy or retyped
  documents.
- **Fix.** `ValueHashes` treats an empty string as no value, as 0.4.0 did. So two JSON rows that differ only in that also count as repeats.
- **Test.** `ValueHashesTest` failed without the fix. The reproduction is `load/append_doubles_rows_with_empty_strings.py`.
