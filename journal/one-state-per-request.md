# One request reads one state

`knn`, `hybrid`, `collapse` with inner hits, suggesters and some aggregations run several searches for one request. Each resolved its indices and epochs by itself.
Under 60 alias switches, 132 of 3,867 responses were wrong with status 200.

| Option | Result |
|---|---|
| A point in time for each such request | Not built. It adds a round to open and one to release, bypasses the result cache, cannot hedge or fail over, and a node holds 300. |
| Start again whenever the cluster state's version changes | Not built. A request with 100 groups would starve under dynamic mapping updates or frequent switches. |
| Keep the first round's state version for the later rounds | Not built. An alias switch raises the fence of the former index, which refuses that version, so it equals the previous option. |
| Keep the indices by UUID and the epochs; start again if they can no longer answer alike | **Chosen.** 63 switches gave 6,586 right responses and no error. |

The first round runs as before, with its own retries and fence, so it proves that the names had those indices after the request began. Later rounds take the current
definitions of those indices. `RequestScope` compares the generation and the search analysis, and checks that the coordinator still holds the epochs. A new field changes none of them.

The rounds still read the documents at different moments. Only a point in time pins those.
