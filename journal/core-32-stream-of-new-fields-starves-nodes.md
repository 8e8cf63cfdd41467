# core-32: stream of new fields starves nodes

Found by a model tester, on real processes; see [its findings](findings/last-fixes-aliases.md).

- **Symptom.** Dozens of writes a second each add a field: those on some nodes time out.
- **Cause.** By the code, the compare-and-set of the mappings is not fair among nodes.
- **Fix.** None yet.
- **Test.** `writes/stream_of_new_fields_starves_nodes.py` is expected to fail.
