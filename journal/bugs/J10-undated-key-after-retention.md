# J10: an undated key writes again after the retention

Known from the design ([write-hazards.md](../write-hazards.md)). **Open: no fix has bounded storage.** The argument was made on paper.

A shard must apply each new key and no used one. If its storage is bounded and keys are arbitrary, two different sets of used keys eventually
leave the same state. A key in only one of them is then either applied twice or refused although it is new. The same holds for the external
versions of deleted ids.

| Way out | Cost |
|---|---|
| Never forget an undated key or a tombstone | 2.6 billion outcomes a day at 30,000 writes a second, until a full disk stops all writes. |
| Refuse undated keys | Breaks every client with such keys, although its retries within the retention are safe. |

A UUIDv7 escapes the argument, because one watermark stands for all earlier keys. The Java client, the loader and the hooks generate them.
`retry_after_retention_writes_again.py` is an expected failure.

## Outcome in 0.4.0

The argument was checked again, also for external versions, and holds. One floor for all forgotten tombstones would need versions that are comparable
between documents. They are the client's counters for each document, so such a floor would refuse version 1 of every new id. Both cases are stated limits.
Release 0.5.0 [keeps the tombstones of external versions](suspects-14-stale-version-revives-document.md) instead.
