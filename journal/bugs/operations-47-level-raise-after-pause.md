# operations-47: the level raise called a node down while health was green

Found by a test: `backup/upgraded_cursors_restore_check.py` failed once in its set-up, on a busy machine.

- **Symptom.** Right after a paused node had resumed and health was green, the raise got 409 "node [n2] is down".
- **Cause.** Health counts a node that answers. The raise reads its liveness in the cluster state, which changes only once its next heartbeat is committed.
- **Fix.** `FeatureLevelRaiser` repeats a refused raise for up to 3 s, in which the heartbeat of a running node is due. The command and its check are unchanged.
- **Test.** `FeatureLevelTest.raiseWaitsForTheHeartbeatOfAResumedNodeButNotForAPausedOne` gets the 409 without the repetition.
- **Cost.** A correct refusal takes 3 s, or half of `timeout`.
