# operations-13: a refused second node takes a live node's name

Found by a model tester of the operator's tools.

## Symptom

An empty node has the name of a running one. It is refused, but keeps running. After the next metadata election it holds the name,
the original is refused, and a shard with one replica is red.

## Cause

The refusal relied on the heartbeats in the leader's memory. A new leader has none, so the first heartbeat won.

## Fix

The admission of [operations-2](operations-2-copied-disk.md). Each node probes the holder, which it knows from its own record or from
the cluster state, so the second process sends no heartbeat to anyone. It exits, because otherwise it would take the name at the
holder's next restart. A process that the cluster state registers never exits for this refusal, and replaces one that a node admitted before it joined.

## Tests

`IdentityAdmissionTest.secondProcessIsStoppedWhileTheHolderAnswers`, `registeredHolderKeepsItsNameAtANodeThatItNeverContacted` and
`registeredHolderReplacesAProcessThatWasAdmittedBeforeTheJoin`.

## Cost and limit

Those of operations-2. A second process that a supervisor keeps restarting gets the name once the holder is down: nothing distinguishes it from a replacement.
