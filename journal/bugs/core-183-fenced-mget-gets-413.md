# core-183: a large `_mget` got a 413 if a fence refused it

A model tester found this regression of the fix of cluster-17 on real processes. No release has it.

- **Symptom.** An `_mget` of 10,000 documents on 48 shards overlapped an alias change and got a 413. Its repetition succeeded.
- **Cause.** Each shard's refused gets were repeated as a request of their own, with up to 1 MiB of allowances for each shard instead of for all.
- **Fix.** The repeated gets of a shard take the smallest allowance that they had.
- **Test.** `StaleNodeTest.fencedMultiGetReservesAtMostItsFirstAllowanceAgain` failed without the fix. The script is `limits/fenced_mget_gets_413.py`.
- **Cost.** None. The repetitions still arrive as one batch for each former shard, so a single new shard with a budget of only 1 MiB, as in the simulator, answers some with a 429.
