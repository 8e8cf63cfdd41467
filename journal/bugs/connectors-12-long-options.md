# connectors-12: options of more than 512 characters were refused

Found by a tester, which is a model, with `load/load_refuses_long_options_without_ids.py`.

The options that `load` printed for 20 date columns did not fit the record. Longer options are now cut, and end with their SHA-256, which needs no new format. A higher limit would
only have moved the refusal, and files with ids now have records too. The test is `LoadRepeatIT.optionsOfAnyLengthAreRecordedAndCompared`. The message about other options shows only their start.
