# connectors-6: a row with a key and no id was applied twice

Found by a tester, which is a model, with `load/load_doubles_keyed_rows_without_ids.py`.

One key made two documents. The loader derived an id from the file, and a key is scoped to one document, so the server never saw a repetition.

Such a row is now sent unchanged, and counts as a row with an id. Two neighbouring mistakes are fixed too. The loader overwrote a row's own `index_uuid`. And a resumed batch
with its own keys was sent after the retention, when a key that is no UUIDv7 writes again; it now stops like any other.

The documents that 0.4.0 made of such rows have other ids than their keys give, so the fix alone would have doubled them at a `--restart`, or from a longer file. Their ids end with
the hash of the row's text, which includes the key. So a file with such rows is compared with the index, and a row that matches is not sent. That costs a scan of the index, as it did in 0.4.0.

The tests are `LoadRepeatIT.aKeyedRowIsOneWriteInBulksAndInFiles`, `aKeyedRowThatAnEarlierReleaseGaveADerivedIdIsNotRepeated`, `keyedRowsInFlightAreUncertainAfterTheRetention`
and `aRowForAnotherIndexUuidIsRejected`.
