# clients-42: respelled rows were doubled in a restored index

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. 100 rows made 199 documents.
- **Cause.** The id log is kept by index UUID, which a restore changes.
- **Fix.** A file's first load into an existing index also looks up the ids in its three latest logs for other indices.
- **Test.** `LoadIdentityIT.aRespelledRowKeepsItsIdInACopyOfItsIndex`.
- **Cost.** One pass and its heap for each such log.
- **Without the state directory,** another option or spelling still doubled rows, because both were part of the id. Ids [come from the document again](../load-identity.md#the-revision).
  `LoadIdentityIT.otherOptionsAndSpellingsAddNoRowWithoutTheStateDirectory` and `load_doubles_rows_without_state_after_new_option.py` show it.
- **Checked later.** With those ids, the first test passes without the logs of other indices. Its new case with reordered columns fails without them.
