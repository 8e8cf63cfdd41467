# clients-205: a record that was stored after its timeout made another machine repeat rows

A model found it in the code, and showed it on a real node behind a proxy.

- **Symptom.** The record of a file with ids got a 504, and the load went on with only its checkpoint. The record was stored anyway, so another state directory resumed at row 0 with new keys.
- **Cause.** The first record had a progress that said "nothing was sent", which the load then did not keep true.
- **Fix.** A record without which the load may go on has no progress. The first batch adds it. Another state directory is refused by the existing rule for records without progress.
- **Test.** `LoadRepeatIT.aLoadThatBeganWithoutAMetadataMajorityIsNotRepeatedAfterTheOutage` failed without the fix.
- **Cost.** A load that is killed between its record and its first batch needs `--restart` from another state directory. It has written nothing.
