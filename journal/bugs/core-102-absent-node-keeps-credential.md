# core-102: a node that was down keeps a plain sink credential after the erasure

A model found it at 8a36f78f, with `security/absent_node_keeps_plain_credential.py`. A race decided: one of four runs missed it.

- **Symptom.** A node is down when an unsecured cluster stores a sink credential. After all nodes start with `--security`, its `log/wal` has the plain text, and it has no marker.
- **Cause.** `CredentialEraser` sampled the state every 2 s, and that node logged the plain entry and its encryption between two samples. The same mistake kept the credential of a
  consumer that was deleted before the cluster was secured: no state of the secured process had it.
- **Fix.** The metadata replica reports every state that it applies or loads, before a snapshot can replace the entry, and a report during an erasure repeats it. An unsecured node
  always writes the marker. The erasure waits until the replica has applied its whole log.
- **Rejected on paper.** An erasure at every start needs no marker, but rewrites 256 MiB each time, and can still precede the catch-up.
- **Test.** Both cases of `CredentialErasureTest` fail without the fix.
- **Cost.** One rewrite of `log/wal` when a node first starts with `--security`, and one fsync on the metadata group's loop when the marker is created.
