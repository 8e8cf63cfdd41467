# replicas-1: an old silence causes a 503 although the shard has a majority

Found by a model's test of c592f110, with `replication/rolling_restart_causes_false_503.py`.

- **Symptom.** A leader is restarted, and the next one is stopped within 30 s. A write gets 503 after 50 ms, which names the running leader as unreachable.
- **Cause.** `ProbeHistory` joined unanswered probes up to 30 s apart into one silence. The first new probe thus made the node unreachable before it could answer.
- **Fix.** A gap of over 1 s between probes ends a silence, which also covers a pause of the coordinator. `LeaderDirectory` probes a silent node every 200 ms,
  until it answers or no call has needed it for 30 s.
- **Test.** `NoMajorityTest.silenceThatHasEndedCausesNoRefusalInALaterPause` gets 503 without the fix.
- **Cost.** Five probes a second from each such coordinator to each silent node.

The shorter gap alone would make every occasional write wait 2 s while there is no metadata leader, and give it an unknown outcome instead of a refusal.
