# identity-8: a drain whose target lacks space waits without a reason

Found by a model tester of the fix of [operations-18](operations-18-drain-waits-without-reason.md).

- **Symptom.** The only node that could take a replica refuses its copy. The drain never completes, and has no `problem`.
- **Cause.** Only the target's log had the refusal.
- **Fix.** The target keeps it for 90 s, or until the copy succeeds (`RefusedCopies`). `GET /_nodes/{node}/_drain` asks the possible targets.
- **Cost and limit.** A new request, `placement/refused-copies`, so it holds from feature level 2. Health does not list this problem.
- **Test.** `DrainTest.drainReportsATargetThatLacksSpace`.
