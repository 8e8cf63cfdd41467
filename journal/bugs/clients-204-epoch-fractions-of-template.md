# clients-204: `load` rejected epoch seconds with a fraction under a template for `double`

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Cause.** `JsonProfile.resolveDateFormat` did not predict the format for that detected type.
- **Fix.** It does.
- **Test.** `load/load_rejects_epoch_fractions_of_template.py`.
