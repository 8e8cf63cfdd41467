# clients-188: `--restart` reverted edits after a field of zero dates got its first date

Found by a model tester, on real processes.

- **Symptom.** An edit made dynamic mapping map the field as `date`. `--restart` then replaced all 20 documents by the same bytes, and lost the edit.
- **Cause.** The digest of an NDJSON file had the type `null` and later `date`, although both turn a zero date into `null`.
- **Fix.** A field with only zero dates has the type `null` in the digest in both cases. The digest with `date` is still accepted, because release 0.4.0 stored it.
- **Test.** `LoadMappingsTest.aFieldOfZeroDatesKeepsItsDigestWhenItIsMappedAsADate`, and `load/restart_reverts_edits_after_first_date.py`.
- **Cost and limits.** A load by 0.4.0 with two such fields, of which only one was mapped at the time, is not covered once the other is mapped.
