# clients-67: `load` needed the admin role under a template

- **Found by** a model tester of the first fix of [clients-59](clients-59-load-truncates-under-template.md).
- **Cause.** That fix changed the mappings for fields that dynamic mapping had handled.
- **Fix.** It is undone.
- **Test.** `InputTest.leavesNdjsonNumbersToTemplates` and `load_needs_admin_role_under_template.py`.
- **Cost.** See the limit of clients-59.
- **Planted again.** The Java test fails with a change that maps NDJSON fields although a template matches them.
