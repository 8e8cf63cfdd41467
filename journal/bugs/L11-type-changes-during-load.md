# L11: a field's type changes during a load

A model found it in a review of the documented limits. Narrowed, and still open.

- **Symptom.** The batch in flight keeps values of the former type, such as 1.1 for the keyword `1.10`. The load then exits with 1 and asks for `--restart`.
- **Narrowed.** The first batch had no check before it, although the comparison with the documents can take minutes after the mappings were read. It has one now.
  `LoadRepeatIT.noRowIsSentIfATypeChangesBeforeTheFirstBatch` failed without it.
- **Not built.** A mapping version as a precondition of each action would spare one batch. All earlier batches keep their former values too, so the index is as if the change had come one batch later,
  and needs the same `--restart`. The precondition would also fail whenever another writer adds a field.
- **Remainder.** `load/batch_in_flight_keeps_former_type.py` is expected to fail.

## Second look

No code was changed. On a real node, a rollover after the end of the load leaves the same 1.1, so the script's result equals that of a valid order of the two concurrent operations, and the load reports it.

| Idea, on paper | Why it was not built |
|---|---|
| Check the mappings after the progress is stored | It passes the script, but only moves the window to the bulk request. |
| Send each number with its written scale | It does not keep `1.234,50` or a date's text, and changes the bytes of a batch that 0.4.0 left in flight. |
