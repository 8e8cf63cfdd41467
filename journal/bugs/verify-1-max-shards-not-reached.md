# verify-1: `verify` did not reach `--max-shards 128`

Found by a review of [two runs on 48 nodes](../long-runs-after-fixes.md), which both ended at 64 shards.

- **Cause.** Each reshard or rollover waited for a twelfth of the run, and the sixth reshard is the eleventh task.
- **Wrong guess.** The first run was thought too short, but the waits grow with the duration.
- **Fix.** The waits up to the last reshard take at most half of the run. Runs with up to 16 shards, the default, keep their timing.
- **Test.** Three cases of `HousekeeperTest` fail without the fix.
- **Cost.** None.
