# K1: an unreplicated commit marker passed the check of the relay

Found by a model's review of the documented limits of release 0.4.0.

- **Symptom.** While another producer's transaction held back the last stable offset, a marker that only the partition's leader had counted as confirmed. The
  loss after a further failover was inferred, and not reproduced.
- **Cause.** The relay asked one broker, whose producer state includes records above the high watermark.
- **Fix.** It asks each in-sync replica, one of which becomes the next leader. Waiting for the last stable offset is exact, but allows one page for each foreign
  transaction. A probe record would end the open transaction that it is to detect.
- **What failed.** The first version still passed the marker. The admin client of Kafka 4.4.0 ignores `brokerId` once it has cached the partition's leader, so these
  requests have a client of their own.
- **Tests.** `UnreplicatedMarkerIT`.
- **Cost.** On a shared topic, one metadata request and one request to each replica for each page, and a new session if a replica is down. The list of replicas
  comes from a broker's metadata.

## A stale list of in-sync replicas

That list can omit the next leader. So the replicas' answers now count only if it names every assigned replica. Otherwise the relay waits until the last stable
offset passes the page, for 30 s in each session. `UnreplicatedMarkerIT` gives the relay such a list; without the fix, it confirmed the marker at once.

| Rejected on paper | Why |
|---|---|
| Ask the unlisted replicas too, and ignore those that are down | The marker is lost when the next leader is down. |
| Ask them, and fail if one is down | A new session for each page during every broker restart. |
| Compare the high watermark with the marker's offset | No client API returns that offset. |

- **Cost.** While a partition is under-replicated and another producer's transaction is open in it, the relay writes one page for each such transaction.
  Readers with `read_committed` wait for it in any case.
- **Remainder.** The metadata can also predate a reassignment that added the next leader, and list all former replicas as in sync.
  The same test asserts that the check then passes wrongly, as an expected failure.
