# search-21: the first searches of a large index are shed

Open. A model found it in a [benchmark](../peak-at-full-size.md) of 400 million listings: most searches of the first minute got 429, while query phases loaded resident data.

- **Attempt.** [An experiment](../../experiments/first_searches_under_load.py) loads 300,000 listings into three nodes, and then starts 64 clients. It ran once, at a load average of about 80 on 32 cores.
  None of 33,463 searches was shed. The rate rose from 244 a second in the first 10 s to about 650 after 20 s, so the warm-up shows, but waiting clients do not exceed the admission at this size.
- **Test.** None. `limits/full_restart_sheds_searches.py` shows a similar cold start after a restart, at a fixed rate ([J33](J33-requests-fail-after-a-restart.md)).
- **Fix.** None was tried, because its effect could not be measured.
