# clients-5: load counted refused rows as unchanged

- **Found by** a model tester of the clients and connectors. During a restore, `load` exited with 0 and had loaded 0 of 1,000 rows.
- **Cause.** `BulkSender` took every 409 of a row with a derived id for an earlier load. It also took every other refusal, such as a 403,
  for a bad row, and moved the checkpoint past it.
- **Fix.** Only a version conflict counts as loaded, and only an error of the row as a rejection. Anything else ends the load with 1,
  and leaves the batch in flight.
- **Test.** `LoadIT.rowsThatTheIndexRefusesAreSentAgainByTheNextRun`.
- **Cost.** None.
