# history-7: a document that predates the mapping of its expiry field never expired

Found by two model testers (history and writes).

- **Symptom.** Under `dynamic: false`, a date field was mapped after the writes and made the expiry field. The earlier documents stayed.
- **Cause.** Candidates came only from the search index, where a document keeps the mappings of its last write. A `copy_to` into the
  expiry field that is added later has the same effect.
- **Fix.** `StoreExpiryScanner` reads such documents from the store, in paced steps. A pass keeps the 10,000 earliest dates in memory, and
  the next starts only when the first date that did not fit is due. It runs only while the shard's mapping history has a period without
  the field, or with other `copy_to` parameters. A rollover ends that.
- **Rejected on paper.** Refusing the setting leaves existing indices wrong. Reindexing old documents changes search results, and replicas
  must agree on them. A pass in every interval would read the whole shard every 5 s.
- **Tests.** `ExpiryCandidatesTest.documentsThatPredateTheMappingExpireAtTheirTime` and `documentThatPredatesACopyToTheExpiryFieldExpires`,
  which fail without the scanner.
- **Cost.** In such an index, one read of the shard per leader term and per 10,000 of these expiries. The upgrade deletes the expired
  documents that 0.2.0 left. No format changes.
