# operations-62: a node that had missed the raise to level 3 stored sink credentials as plain text

Found by a model tester of release 0.4.0.

- **Symptom.** A follower was paused during the raise. All 4 credentials that it received afterwards were plain text in the leader's files.
- **Cause.** `SinkEncryption` asked the node's own state for the level.
- **Fix.** A secured node whose state is below level 3 reads the latest state before it stores a credential. A request that is concurrent with the raise can still
  store plain text, which [level 4 encrypts](J39-sink-error-in-log.md).
- **Tests.** `SinkEncryptionTest`, and `security/lagging_node_stores_plain_sink_credentials.py`.
- **Cost.** One request to the metadata leader for such a change at level 2.
