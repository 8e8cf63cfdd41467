# clients-65: load maps numbers as text under template

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** A field under numeric templates with `ignore_malformed` has strings: `load` maps it as text. New since 0.2.0.
- **Cause.** Since the fix of clients-59, `JsonProfile` does not leave such a field to its template.
- **Fix.** None yet.
- **Test.** `clients/load_maps_numbers_as_text_under_template.py` is expected to fail.
