# clients-206: a file with ids has no record during a metadata outage

A model found it while designing [load-progress](../load-progress.md). First narrowed, then fixed.

- **Symptom.** Another state directory loads the file again, which doubles its events.
- **Cause.** Such a file is loaded without a metadata majority (metadata-6), and only the metadata group keeps records.
- **Narrowed.** The load tries to add its record before each batch, and not only at its end. That costs up to a second for each batch during the outage.
  `LoadRepeatIT.aLoadThatBeganWithoutAMetadataMajorityIsNotRepeatedAfterTheOutage` failed without it.
- **Remainder.** A run that ended or was killed during the outage still left no record.

| Full fix, on paper | Why it was not built |
|---|---|
| Require the record | It reopens metadata-6 and metadata-11 for every load, to protect one that is started again from another machine. |
| Keys from the file's content | They have no time, so the server cannot refuse a forgotten one, and they replay the errors of rejected rows for a day. |
| A keyed write without effect as a marker in a shard | It lasts only for the key retention, and every load would have to consult a second store of records. |

## Fix

The first row of that table was built after all. A run cannot tell an unrecorded load from a new file whose rows update existing documents, so the load that writes must leave the evidence.
It now stops after `--retry-timeout`, before any row, like a file without ids. That also stops a load through a cut-off node that has missed the record.
A file that a checkpoint shows as complete sends nothing, and still exits with 0.

The error names `--allow-unrecorded`, which selects the former behavior. Removing that path was simpler, but would leave no way to load during an outage.
`--allow-duplicates` was not reused, because it also skips the comparison of rows with keys.

- **Test.** `LoadWithoutMetadataMajorityTest` failed without the fix. `load/load_repeats_file_during_metadata_outage.py` now also runs both state directories after the outage, and expects exactly two events.
- **Cost.** Availability: 0.4.0 loaded such a file during an outage without an option. The tests of metadata-6 and metadata-11 pass the option, with the same assertions.
