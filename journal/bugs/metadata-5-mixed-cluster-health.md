# metadata-5: health said that nothing expires while nodes of 0.2.0 deleted

Found by a model tester (metadata and expiry), in a check of the fix of writes-1.

- **Symptom.** With a stored `expiry.after` of `6M` and two of three nodes upgraded, health said "no document expires", and 10 to 20 of 30
  day-old documents were deleted.
- **Cause.** The message ignored that shard leaders of 0.2.0 read `M` as minutes.
- **Fix.** While the cluster state has a node that lacks feature level 2, the message says that such nodes delete documents. The deletions
  themselves are the behavior of 0.2.0, and end when the setting is replaced or the last node is upgraded.
- **Test.** `IndexSettingsTest` checks both messages, and `ExpirySafetyTest` the choice in an upgraded cluster. No Java test covers the choice in a mixed one.
- **Cost.** None.
