# core-213: isolated minority uses clocks

Open. A model tester found it on real processes, at 262939b5. The cause is not confirmed.

- **Symptom.** Three of seven nodes have overruled clocks, and are cut off together: their shards date events in the future, and refuse new UUIDv7 keys with a 422.
- **Test.** `clocks/isolated_minority_uses_overruled_clocks.py`, which is expected to fail.
