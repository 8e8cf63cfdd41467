# history-6: a node without the metadata leader contradicted acknowledged changes

Found by a model tester (history).

## Symptom

With one link cut, `GET _mapping` omitted an acknowledged field, and `GET /{index}` an acknowledged alias. An isolated node answered 400 by
settings that had changed.

## Cause

Fences are checked by shards, and these answers reached none. No fence covered a change of mappings or a new alias.

## Fix

- Responses that list fields or aliases need the metadata lease, like other listings.
- A node without the lease confirms its state with the leader or a shard before it refuses a keyless write, or answers a search with 400.
- A requested change of mappings raises a fence, so that this confirmation sees it.

## Failed attempts and rejected options

- A fence for each new alias and dynamic field was rejected: adding an alias would wait for every shard, and each dynamic field would cost a
  log entry in all of them.
- The first version missed the result window, whose check throws before any future exists. Its test showed that.

## Test

`StaleNodeTest`: `refusesNoKeylessWriteByASettingThatHasChanged`, `refusesNoSearchByAResultWindowThatWasRaised`,
`refusesNoSortByAFieldThatWasAdded`. The listings have only `history/stale_node_contradicts_acknowledged_change.py`.

## Cost and limits

Without a metadata leader, reads of mappings and aliases get 503 unless they have `local=true`, and such a 400 takes a round trip.
