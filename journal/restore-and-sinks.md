# What a restore may decide and write

Six bugs of 0.4.0 had two causes. One decision of an operator applied to more than its question, and a restore wrote to its sink too early and too little.
The options that are not marked as chosen were rejected on paper.

## The reach of a decision

[`skip` was a filter](unverified-cursors.md) on every restored event, so it also emptied the reads of a slice with a verified cursor: 0 of 52 events
([connectors-13](bugs/connectors-13-skip-drops-other-slice.md)).

| Option | Verdict |
|---|---|
| Keep the filter, but not for a cursor of the former feed | A slice that has chosen `replay` has an ordinary cursor after its first page, so a later `skip` would still drop its events. |
| Put the skip into the cursor | Needs a new cursor format, so level 3 would keep the loss. |
| Move the start of a read without a position behind the restored events | Chosen. The position carries the decision, at every level. They precede all other events, so a binary search of about 25 reads finds their end. |

That leaves two slices which are both in doubt and need different answers. From level 4, a decision has a cause and a range, and the error prints them.
The cause is needed because `replay` answers two questions. Shards do not know a reader's slice, so the coordinator adds the scope to their message.
At level 3, the consumer has room for one action.

A sink skips only if the marker was in doubt. A marker that a decision has moved is above position 1, which the next leader sees. Its token differs for a skip,
so the restore of a backup that was taken before the skipped events were passed skips them too.

The price is that `lag_events` of a pull consumer counts skipped events until a commit passes them. That is right, because a cursor would still get them.

## Nothing before the verification

The marker was taken by the query itself ([suspects-5](bugs/suspects-5-refused-restore-leaves-marker.md)). Moving it behind the check of one shard is not
enough: an accepted shard would take the marker of all ranges while another is refused.

| Option | Verdict |
|---|---|
| A marker for each range | A node of 0.4.0 would take a partial marker for another restore's, and the accepted shard would still deliver. |
| Verify all ranges until the sink has a batch of the consumer | Chosen. One bad range now stops all shards of a restore that has not begun. |

The query changes nothing. It yields the writes that are still needed, of which the publisher sends one before it queries again, so concurrent nodes need no
coordination. The first version took any position of the consumer in the sink for a batch. The simulated sink stores the position of an accepted query, which
the protocol allows, so it now looks for a token.

## A source that returns

| Option | Verdict |
|---|---|
| The source queries the marker in each term | A paused process or consumer continues from its confirmed position without a query, and a source of 0.4.0 would not ask. Every consumer would pay the request. |
| Add 1 to the source's cursor | A shard that has sent nothing is at its start, which the sink's rule still accepts. |
| Add 2^52, and set a bit of the token | Chosen. It is the sink's ordinary comparison, so it is atomic, and stops a source of any release. Later restores subtract it. |

A restoring node of 0.4.0 would misread the fence, so it needs level 4. A cursor never falls, so the fence is permanent: to return to the source, one
creates a second consumer. It is therefore stored only if restored events remain to be delivered. The source's later writes are in no restore, so they cannot repeat.

## A later epoch without a backlog

[suspects-6](bugs/suspects-6-later-epoch-without-backlog.md) needs the question in every restore after a failover, although the answer is nearly always `adopt`.

| Option to avoid the question | Verdict |
|---|---|
| Put the ancestry into the epoch id | An id of a start from old disks has the same ancestors up to the branch, and a token has 63 bits. |
| A cursor in the sink for each epoch | The queue holds 1,024 cursors. |
| `backup` stores a witness in the sink | Exact if the sink runs at the backup. It does not in the finding, and a pull consumer has none. |

It is not asked if the consumer had no event at the backup, or if a later consumer has already delivered to that range of the sink.

## Old disks at level 1 (L13): no fix is possible

A pull cursor of level 1 has positions and a signature, and a read leaves no trace in the cluster. Take two histories. In the first, a client reads ten events,
the cluster returns to a disk with five, and five others follow. In the second, the client reads only after all that. The disks and the cursors are equal
byte for byte, but only the second cursor is valid. Whatever refuses the first refuses the second, and the review's remedy, one `adopt` for each pull
consumer, would stop every valid cursor. It stays a limit.

## Not done

`skip` at a second restore omits all of its events, also those that are newer than the other restore's backup. The error says when to choose it. A marker with
each shard's end would narrow that, but the end of a log at a backup can lie above its last restored event, so it would not be exact.
