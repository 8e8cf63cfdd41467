# clients-202: a load that 0.4.0 began cannot resume if this release asks for an option

Open; no fix was tried. A model found it at 2b820793, with `load/unfinished_load_cannot_resume_after_upgrade.py`, which is expected to fail.

- **Symptom.** The same command stops and asks for an option. With that option it is refused for other options, and the advised `--restart` doubled 500 of 1,000 events.
- **Cause**, read in the code. The new checks of numbers and delimiters also run for a resumed load, and the option changes its recorded options although it selects 0.4.0's reading.
