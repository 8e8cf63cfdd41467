# J11: an official client without a hook resends a keyless write

Known from the documentation's own limits, and shown by `official_client_resends_keyless_write.py`. **Open**: no fix is possible in the server.

The resend has the same method, path, headers and body as a second call, and arrives on a new connection, perhaps at another node.
In the script a proxy loses the response, so the node has even delivered its answer. The node sees the same requests for one call and
for two, and the feed must have one event in the first case and two in the second.

| Rejected on paper | Why |
|---|---|
| Drop an identical request within a time window | Loses real edits: a price set to 5, 6 and 5, or two identical listings without ids. |
| No event if the document is unchanged | Misses writes without an id, and a resend after another edit. It also drops acknowledged writes from the feed. |
| `index.idempotency.required` by default | Refuses every write of every existing program without a key. |

The [hooks](../../docs/official-clients.md) add keys, and that setting enforces them.

## Outcome in 0.4.0

It is a stated limit, and such writes are counted: `keyless_writes` in a consumer's status, and `cedarline_keyless_writes`. Each replica counts the events
that it applies, so a failover keeps the count, but a restart, move or split begins it again. A durable count was rejected on paper: it needs a new format
of the shard's state, and its purpose is only to show that such writers exist. Counters on the coordinators would need a request to every node for each status.
