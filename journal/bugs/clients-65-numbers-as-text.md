# clients-65: `load` mapped a price as text, against numeric templates

- **Found by** a model tester of the first fix of [clients-59](clients-59-load-truncates-under-template.md).
- **Cause.** That fix mapped NDJSON fields that templates match, and chose differently from the server.
- **Fix.** It is undone: such fields are left to the index again.
- **Test.** `InputTest.leavesNdjsonNumbersToTemplates` and `load_maps_numbers_as_text_under_template.py`.
- **Cost.** See the limit of clients-59.
- **Planted again.** The Java test fails with a change that maps NDJSON fields although a template matches them.
