# clients-231: a resumed load of 0.4.0 reported a saved row as rejected, and its correction doubled it

A model tester found it on real processes. No release has it.

- **Symptom.** The batch in flight of a killed load had saved a row that 0.4.0 accepts and this release rejects. The corrected file of rejected rows gave it a second document.
- **Cause.** `BatchWriter.reportRejections` looked for the documents of rejected rows only in a restart.
- **Fix.** It does so for a resumed batch too. Such a row is left out of the file, and its message names the document.
- **Test.** `LoadRepeatIT.aRejectedRowThatAnEarlierReleaseSavedInTheResumedBatchNamesItsDocument` failed without the fix. The script is `load/upgraded_load_rejects_saved_row.py`.
- **Cost.** One `_mget` if the resumed batch has rejected rows.
