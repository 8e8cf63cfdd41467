# clients-202: a load that 0.4.0 began could not resume if this release asked for an option

Found by a model tester, on real processes.

- **Symptom.** The same command stopped and asked for an option. With that option it was refused for other options, and the advised `--restart` doubled 500 of 1,000 events.
- **Cause.** The checks for ambiguity that are new since 0.4.0 also ran for a resumed load. There are ten of them, and four had no option at all.
- **Fix.** Each reports to `Ambiguities` and, if that returns, continues with the reading of 0.4.0. It throws at once unless the index has a checkpoint or a record of the file's content,
  and otherwise when a new load is about to be recorded. So a finished load of such a file sends nothing again, instead of failing.
- **Rejected.** Treating the advised option as equal to none. That needs a proof for each option that it selects the former reading, and does nothing for checks without one.
- **Test.** `LoadRepeatIT.anAmbiguityRefusesOnlyANewLoad` failed without the fix. The script is `load/unfinished_load_cannot_resume_after_upgrade.py`.
- **Cost.** If 0.4.0 misread the file, the rest is read in the same way, with a warning. Single rows that this release rejects are rejected on resumption too.
