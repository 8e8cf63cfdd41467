# clients-102: a `copy_to` target of several numeric fields became a `long`

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** An empty CSV column counted as text. In NDJSON, one field had to have both the whole and the fractional values.
- **Fix.** An empty column is ignored, and both kinds of values are followed to the target before they are compared.
- **Test.** `InputTest.definesACopyTargetThatSeveralFieldsShare` and `load_truncates_shared_copy_to_target.py`.
- **Cost.** One request to map the target.
