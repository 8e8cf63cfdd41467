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

The metadata replicas still have the plain text in old log entries (`security/plain_sink_credentials_remain_in_log.py`), and in their snapshot for up to 128 more entries. Erasing the entries is possible, but was not built. It needs a
logged record that seals the group's segment, because recovery must assign the same segments, an overwrite of the write-ahead log's dead frames, and a durable
note that repeats both after a crash. Even then, freed blocks and earlier volume snapshots would have the credential, so only its replacement at the sink ends the exposure.
