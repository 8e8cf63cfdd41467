# writes-7: expiry missed expired documents, and deleted a renewed one

Found by a model tester (writes). Three causes:

| Symptom | Cause | Fix |
|---|---|---|
| Documents that predate the mapping of the expiry field stayed. | The search index lacks their dates. | See [history-7](history-7-expiry-before-mapping.md). |
| Behind 10,000 documents with an old and a renewed spelling of the path, nothing expired. | They matched the index, failed the evaluation, and filled every scan. | After a full scan, the next skips as many matches as were kept. Each pass starts at zero again. |
| `{"listing": [{"ends_at": "2020-01-01"}], "listing.ends_at": "2090-01-01"}` was deleted. | `FieldPaths.findValues` did not enter arrays, so it saw one spelling and the lowest date counted. | It enters arrays, and groups their values by spelling. |

Checking each match against the store during the scan would also end the starvation. It was rejected on paper, because it parses every
ordinary candidate twice and leaves the length of a scan unbounded.

Tests: `ExpiryCandidatesTest` and `IndexSchemaTest.readsLatestSpellingAlsoBesideAnArrayOfObjects`, which fail without the fixes. The first
uses real Lucene, because the in-memory index finds candidates by the evaluation's own rule and cannot show the starvation.

Cost: renewed documents with two spellings are evaluated again in each pass, at 2,500 a second. No format changes.
