# history-6: a node without the metadata leader contradicted acknowledged changes

Found by a model tester (history).

## Symptom

With one link cut, `GET _mapping` omitted an acknowledged field, and `GET /{index}` an acknowledged alias. An isolated node answered 400 by
settings that had changed.

## Cause

Fences are checked by shards, and these answers reached none. No fence covered a change of mappings or a new alias.

## Fix

- An index that gains an alias is fenced.
- A node without the lease confirms its state with the leader or a shard before it refuses a keyless write, or answers a search with 400.
- A requested change of mappings raises a fence, so that this confirmation sees it.

## Failed attempts and rejected options

- At first, listings of fields and aliases needed the metadata lease. That caused [metadata-6](metadata-6-listings-need-metadata-leader.md).
- A fence for each dynamic field was rejected: it would cost a log entry in every shard.
- The first version missed the result window, whose check throws before any future exists. Its test showed that.

## Test

`StaleNodeTest`: `refusesNoKeylessWriteByASettingThatHasChanged`, `refusesNoSearchByAResultWindowThatWasRaised`,
`refusesNoSortByAFieldThatWasAdded`. The routes are covered by `metadata/stale_node_contradicts_acknowledged_change.py`.

## Cost and limits

Without a metadata leader, such a 400 takes a round trip.

## Open: a dynamic field

A node that is cut off with one shard of an index omits a field that a write to another shard has added. That node sees exactly what it would see if the other
nodes were down, and it must then describe the index, because `load` needs that without a metadata majority (metadata-6). So either that read is refused,
which was tried and undone, or the write waits for a fence in every shard. With that fence, one unavailable shard would fail such writes to
the others, which are promised to continue. No implementation keeps all three properties.

Asking every reachable shard for its definition would help a node that reaches the written shard but not the metadata leader. That was not built: from feature level 2,
a tunnel ends such a state within seconds.

## Outcome

The read is refused after all, but only where it has mappings: `GET _mapping` and `GET /{index}` need the lease or the metadata leader. `HEAD`, `_settings` and `_alias` are still confirmed by a shard.
`load` passes `local=true`, and `backup` uses neither route, so metadata-6 does not return. The caller now chooses between a current answer and an available one.
