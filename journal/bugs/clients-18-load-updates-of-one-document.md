# clients-18: load rejected valid updates of one document

- **Found by** a model tester of the clients and connectors. 381 of 900 updates of a 20 KB document got 413, and later ones were applied.
- **Cause.** A request may write 16 MiB to one document. `BulkSender` took that refusal as final.
- **Fix.** It sends the refused rows again, in order and within the batch, for as long as each request settles some.
- **Test.** `LoadIT.appliesMoreUpdatesOfOneDocumentThanOneRequestMayHave`.
- **Cost.** A row that is really too large is sent twice.
- **Rejected on paper.** Smaller batches: the loader does not know the size of the stored document.
