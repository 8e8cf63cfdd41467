# clients-94: one row with `require_alias` stopped every run of a load into an index

- **Found by** a model tester of the clients.
- **Cause.** Since clients-5, its 404 counted as a refusal that concerns the index.
- **Fix.** Unless the batch has an alias, such a row is rejected, as in 0.2.0. The check after each batch still notices a deleted index.
- **Test.** `LoadIdentityIT.aRowThatRequiresAnAliasIsRejectedInALoadIntoAnIndex` and `load_stops_at_row_with_require_alias.py`.
- **Cost.** None.
