# Restoring a backup that lacks its histories

## Problem

A backup from feature level 1 has no events, earlier mappings or former write indices. Before 0.3.0, it also lacks the other members of an alias.
`restore` filled each gap with a guess, which gave six known issues. Nothing can recover that information.

## Options

| Option | Verdict |
|---|---|
| Refuse such a backup without a flag | Every user would pass the flag, and learn nothing about their own data. |
| Restore only the documents | Safe, but the operator would rebuild aliases and consumers from memory, during an outage. |
| Restore everything, and stop only where the backup or the cluster shows a conflict | Chosen. The archived backups of all releases restore without an option. |

| Bug | Now | Rejected |
|---|---|---|
| J6 | The consumer's status names the gap until the operator accepts it. The mark survives a further backup. It is a new field, so level 2 has only the printed lag. | Marking only consumers that lagged: 0.2.0 read the lag before the documents, so 0 proves nothing. |
| operations-5 | Each alias gets the backup's time as its key time floor. | Listing every other index as a former one: an unrelated outcome would give a false 2xx. |
| operations-10, J16 | `restore` validates each document under the latest mappings before it changes anything. | Stopping for any mapping with a changeable parameter: that includes every dynamically mapped string. |
| Their deletions by expiry | Expiry stays off if the mappings can have ignored or copied a date. | Always disabling it: most indices would silently keep expired documents. |
| operations-29 | A consumer without a recorded alias guards all aliases, as after an upgrade. | Telling 0.1.0 by its page version: 0.2.0 also backs up consumers of 0.1.0. |
| clients-31 | An alias on an unknown index needs `--alias`. | The rule that the later backup wins, which was the bug. |

## What remains unknowable

- A removed `copy_to`, an `ignore_above` that was lowered to exactly 256, and a `dynamic` that was switched on again leave no trace.
  The index then answers as after a rollover to its latest mappings.
- An undated key has no time to compare with the floor.

`restore` prints both limits for each such index. Its extra pass over the documents was not timed.

## The old `backup` command

The commands of 0.2.0 and 0.3.0 send equal requests until the last page (operations-45), so a node cannot refuse only the former. At level 3, the latter would
also label new rows with the old version. A new parameter would keep the new command from backing up 0.3.0 before the upgrade, because nodes refuse unknown ones.
So `include_histories`, which both omit at first, is now required. The new command checks the cluster's level itself, so the next release needs no such rule.

## Success before the index is searchable

In a trial, `restore` exited 31 s before the first search worked, although its last step refreshes. A refresh waits for a replica only until its
search lease ends, because a lagging replica then serves nothing stale. After a large import, all replicas lag.

The step now also waits until health shows a searchable replica of each shard. Waiting for all would let one dead node block a restore, and a new RPC
would fail on a leader of 0.3.0. `RestoreFinishTest` delays indexing by 40 s, and fails without the wait.
