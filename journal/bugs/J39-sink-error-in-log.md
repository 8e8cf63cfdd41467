# J39: a sink's error put a document in the node's log

Found by a review.

## Symptom

A sink that quoted an event in its error had that text logged.

## Cause

The publisher logged the text that `last_error` shows only to the role `read`.

## Fix

The log gets the redacted form. Sink credentials stay unencrypted, because a node must send them and would have to store the key beside
them; their [directories are private](limits-11-private-data-directories.md) now.

## Test

`AccessControlIT.showsTheTextOfASinkErrorOnlyToReaders` reads the logs.

## Cost and limits

An operator reads the sink's reason in the consumer's status instead.

## After 0.3.0: encrypted credentials

The key need not be stored beside the data: a secured node has a security directory. `certificates` now writes one `sink-credentials.key` to all of them.

| Option | Decision |
|---|---|
| Derive the key from the admin key's digest | No new file, but replacing that key would stop every sink. |
| Encrypt to each node's certificate | A new node or a renewed certificate could not decrypt. |
| AES-GCM with a random nonce | A repeated `PUT` of a consumer would differ from the stored one, and get a 409. |
| AES key wrap with padding | Chosen: authenticated, deterministic, and in the JDK. It reveals only that two sinks have equal credentials. |

Stored credentials are not rewritten, because the old log entries would keep them; they must be replaced. Tests: `SinkCipherTest`, `SinkAuthorityIT`.

## After 0.4.0: stored credentials are encrypted

From level 4, a node with the key replaces each plain credential in the cluster state, with a command that changes nothing if the sink has changed meanwhile.
That removes it from `cluster-state` on every node, and from every later metadata replica. A node without that key then cannot deliver, and says so.
`SinkAuthorityIT.encryptsTheCredentialsThatWereStoredAsPlainText` shows it.

## The plain text is erased

It remained in old log entries, in the snapshot for up to 128 more entries, and in stale frames of the write-ahead log. A secured node that has seen a state below level 4, or a plain credential, now keeps a marker file.
Once the state has neither, `CredentialEraser` writes a snapshot, trims the log, overwrites the stale frames, and deletes the marker. That also covers the credentials of deleted consumers.

| Option, on paper | Result |
|---|---|
| A logged record that seals the group's segment | A new format. A trim up to the last entry releases every segment anyway, so the node repeats the snapshot every 3 s until one does. |
| Fill the write-ahead log at the next start | Simple, but a node may run for months. |
| Overwrite it in one step | Stops all commits for 256 MiB of writing, on all nodes at once. |
| Overwrite 128 KiB after each batch | Chosen. |

In one run of three nodes on a shared machine, beside one sequential writer, all markers were gone 2.7 s after the raise. The slowest write took 25 ms, against 24 ms before.
Tests: `EntryErasureTest`, and `security/plain_sink_credentials_remain_in_log.py`, which now waits for the marker's deletion.

The cost is one rewrite of `log/wal` on each secured node. Freed blocks and earlier volume snapshots still have the credential, so only its replacement at the sink ends the exposure.
