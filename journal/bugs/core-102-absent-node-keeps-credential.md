# core-102: a node that was down keeps a plain sink credential after the erasure

Open; no fix was tried. A model found it at 8a36f78f, with `security/absent_node_keeps_plain_credential.py`, which is expected to fail. A race decides: one of four runs missed it.

- **Symptom.** A node is down when an unsecured cluster stores a sink credential. After all nodes start with `--security`, its `log/wal` has the plain text, and it has no marker.
- **Cause**, read in the code. `CredentialEraser` samples the state every 2 s, and that node logs the plain entry and its encryption between two samples.
