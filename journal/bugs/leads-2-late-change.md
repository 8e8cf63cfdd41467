# leads-2: changes that timed out undid later acknowledged ones

Found by a model tester (follow-up of leads).

- **Symptom.** An alias switch, a `PUT _sink` and a `_pause` got a 504, and were repeated and then reverted on another node. When the links
  recovered, the alias moved again, events went to the former sink, and the consumer was paused.
- **Cause.** As for [feed-10](feed-10-late-deletion.md). Drains, node removals, the creation of indices and consumers, fence overrides
  and reshards had no precondition on their age either.
- **Fix.** That of feed-10, for every command. A fence override also reads the targets of the fence's pending changes, so that it cannot
  override a change that came after it; no test covers that command.
- **Test.** The cases of `DelayedCommandTest` for an alias, a pause, a drain and a creation, which fail without the check.
- **Cost.** As for feed-10. No attempt failed.
