# operations-46: commands failed if the first node in `--url` was frozen

Found by a model tester of the operator's tools, on real processes.

- **Symptom.** `node drain`, `node trust-disk` and `cluster feature-level` failed after 60 s, although two listed nodes answered.
- **Cause.** The fix of [clients-19](clients-19-relay-does-not-start-with-frozen-first-node.md) probed the nodes only in `load` and `relay`.
- **Fix.** `ConnectionOptions.createClient` probes them for every command.
- **Test.** `ConnectionOptionsTest` fails without the fix. `commands/frozen_first_url_fails_commands.py` is the first case.
- **Cost.** One more request for a command with several URLs, and 5 s if the first is frozen.
