# clients-206: a file with ids has no record during a metadata outage

A model found it while designing [load-progress](../load-progress.md). Narrowed, and still open.

- **Symptom.** Another state directory loads the file again, which doubles its events.
- **Cause.** Such a file is loaded without a metadata majority (metadata-6), and only the metadata group keeps records.
- **Narrowed.** The load tries to add its record before each batch, and not only at its end. That costs up to a second for each batch during the outage.
  `LoadRepeatIT.aLoadThatBeganWithoutAMetadataMajorityIsNotRepeatedAfterTheOutage` failed without it.
- **Remainder.** A run that ends or is killed during the outage. `load/load_repeats_file_during_metadata_outage.py` is expected to fail.

| Full fix, on paper | Why it was not built |
|---|---|
| Require the record | It reopens metadata-6 and metadata-11 for every load, to protect one that is started again from another machine. |
| Keys from the file's content | They have no time, so the server cannot refuse a forgotten one, and they replay the errors of rejected rows for a day. |
| A keyed write without effect as a marker in a shard | It lasts only for the key retention, and every load would have to consult a second store of records. |
