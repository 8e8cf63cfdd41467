# history-10: health is green while a voter is dead during a drain

Found by a model tester of request histories.

- **Symptom.** One voter is dead, and another is drained. Health is green once the replacement is promoted, and stopping the drained node loses the majority.
- **Cause, fix, cost and test.** Those of [operations-20](operations-20-green-with-dead-fourth-voter.md).
