# clients-103: one fraction made `load` map large numbers as a `float`

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-82 replaced `{dynamic_type}` with `float`, as the server does.
- **Fix.** It is replaced with `double`, which `load` also maps without a template.
- **Test.** `InputTest.definesNoCopyTargetThatAlsoGetsText` and `load_rounds_large_numbers_to_float.py`.
- **Cost.** Such a field has 8 bytes for a value instead of 4.
- **Limit.** A template that names `float` still gets it, and so does a field that the server maps from a fraction, as for most CSV columns under a template.
