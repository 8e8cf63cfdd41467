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
  comes from a broker's metadata. If that also predates the return of the next leader to the in-sync replicas, and all others have the marker, the check still
  passes.
