# clients-71: `load` bypassed a template that maps whole numbers as `double`

- **Found by** a model tester of the second fix of [clients-59](clients-59-load-truncates-under-template.md), which caused it. The field became a `float`.
- **Cause and fix.** Those of [clients-69](clients-69-whole-numbers-with-fraction.md).
- **Test.** Only `load_bypasses_template_for_whole_numbers.py`.
