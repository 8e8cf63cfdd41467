# feed-24: restored snapshot returns to delivering

Found by a model tester, on real processes; see [its findings](findings/last-fixes-metadata.md).

- **Symptom.** A restored snapshot consumer's leader changes while its sink is down: it is `delivering` again, and a backup then loses its start.
- **Cause.** See the findings.
- **Fix.** None yet.
- **Test.** `feed/restored_snapshot_returns_to_delivering.py` is expected to fail.
