# J32: Searches are shed below capacity

Three [drafts](search-admission.md) of `SearchOverloadTest` found it. It is open. All three are tests again.

| Case | Result |
|---|---|
| All nodes stall for 800 ms of every 2 s | Passes |
| The same with one repeated query | `@KnownIssue` |
| The nodes serve 80% of the offered rate for 3 s; rebuilt from its description | `@KnownIssue` |

**Failed attempt.** `ReplicaSelector` chose the other row of an unscored search by the search's id instead of the query's hash. The
repeated query then lost no search. But at three times saturation, 3,455 remote queries were sent against the test's limit of 3,300,
and the slowdown still shed 132 of 6,000 searches. The change was undone.

The case of expensive searches has no test, and no fix was attempted.
